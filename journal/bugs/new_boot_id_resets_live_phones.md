# A gate's restart under another boot id had its live clients reset

- **Found by:** A model tester.
- **How it showed:** A gate was restarted in a container with a boot id of its own. Its heirs reset all 20 clients, while the server still held their sockets.
- **Cause:** The gate named its life by the boot id, and wrote that over the life in the tables that it inherited. It then told the heirs that it was a new boot of the same machine.
- **Fix:** Tables cannot outlast a reboot, so a gate that inherits them keeps their life.
- **What is left:** If the gate's programs are removed too, nothing is inherited, and the boot id decides. That was read, and not run.
- **Cost:** None.
- **Test:** `tests/finds/resets/test_new_boot_id_resets_live_phones.py`.
