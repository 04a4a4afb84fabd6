# A reboot reset nobody in a pool that no service names

- **Found by:** A model tester.
- **How it showed:** After a split away from a pool, one of its hosts rebooted. None of its 20 idle clients was reset.
- **Cause:** A controller believes a reboot only if the new boot's server listens, and a gate with no ports never finds one.
- **Fix:** That is not asked of a spare gate. The heirs still demand the same machine, and silence from the old boot.
- **What is left:** It is still asked while the fleet has no open port at all.
- **Cost:** None.
- **Test:** `tests/finds/resets/test_reboot_after_split_tells_nobody.py`.
