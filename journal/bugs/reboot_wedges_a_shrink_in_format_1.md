# A reboot during a shrink in format 1 stops changes for good

- **Found by:** A model tester, in the fix of [shrinking_in_format_1](shrinking_in_format_1.md).
- **How it showed:** The controller that stays rebooted while it removed the others from etcd. It then waited for their quorum, which they could never have again.
- **Cause:** It knew only one way to take their changes, which was to join them. Their reports also forbade a founding, even with `--bootstrap`.
- **Fix:** If every leaver answers and too few have a proven disk to make a quorum, it founds a cluster on the best of all the disks. Once it has served under the new list, only a leaver that is in a quorum holds it up.
- **Test:** `tests/finds/upgrade/test_reboot_wedges_a_shrink_in_format_1.py`.
