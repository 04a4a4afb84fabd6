# Finishing an upgrade dropped one of two stores

- **Found by:** A model tester, before format 2 was released.
- **How it showed:** Two controllers lost their disks and began afresh in format 1, and the upgrade was finished. When the third returned, all its backends were gone. If the third had finished first, all of the other two's were.
- **Cause:** Every import had the same line, and was a pending record. A recovery drops a pending record that a later term of its line has left out.
- **Fix:** An import keeps the line that it had in format 1.
- **Test:** `test_last_disk_is_joined_with_a_store_that_went_on_without_it` in `tests/system/test_control_handover.py`.
