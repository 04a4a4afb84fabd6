# Another machine passed for a reboot when the firmware's id could not be read

- **Found by:** A model tester.
- **How it showed:** A backend was unplugged, and a copy with its address and MAC but another UUID started. Heirs reset all the original's idle clients.
- **Cause:** Only root may read `product_uuid`, and the gate took the failure for an empty id.
- **Fix:** A gate that cannot read an id that exists logs that, and names its machine at random, so that no later boot matches. The package's `tmpfiles.d` file lets the group `windhover` read the id. That line was not run on real firmware.
- **Cost:** With a unit of your own that cannot read the id, heirs reset nobody after a reboot. Nor do they after the first reboot if the gate is upgraded by that reboot, since the machine's name changes.
- **Test:** `tests/finds/host/test_unit_cannot_read_firmware_id.py`.
