# A gate that lost its folder after a reboot never reset its old phones

- **Found by:** A model tester. As "folder lost", it was the commonest failure of [the record checks](../record-checks.md), and had been taken for a limit of the design.
- **Promise:** C5.
- **How it showed:** A backend rebooted, and its gate later started with an old or empty folder. Its heirs and the balancers had restarted too. Phones that sent no stamp were never reset. That includes phones with timestamps whose keepalives have none.
- **Cause:** A census brings back the claims of open connections, but those of earlier boots were only in the file.
- **Fix:** A boot's first process copies the file into a BPF map, and binds that map to its programs. Later processes join the copy with whatever file they find, and hand it on for an hour.
- **Cost:** Ten bytes of kernel memory for each claim in the file, until the first restart after that hour. A restart within the hour renews those claims, so they can last two hours.
- **Test:** `tests/finds/resets/test_lost_folder_stops_reboot_resets.py`. Before the fix 20 of 20 phones hung, in one run. After it none did, in three.
- **What is left:** A folder that is lost in the reboot itself leaves nothing to copy.
