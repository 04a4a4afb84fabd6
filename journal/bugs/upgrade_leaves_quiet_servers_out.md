# An upgrade left the older one-way servers out

- **Found by:** A model tester.
- **How it showed:** With two gates of four upgraded, the other two were shut as `hanging_up`, and read 20 of 2,463 messages. No release had this bug.
- **Cause:** Only the new gates counted one-way messages as served.
- **Fix:** [None does now](half_close_hides_a_hang_up.md).
- **Cost:** None.
- **Test:** `tests/finds/upgrade/test_upgrade_leaves_quiet_servers_out.py`.
