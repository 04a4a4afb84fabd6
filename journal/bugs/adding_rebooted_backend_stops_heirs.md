# Adding a rebooted backend again stopped its heirs

- **Found by:** A model tester.
- **How it showed:** A crashed backend was removed, booted and added again. Under 600 of its 2,000 clients were reset.
- **Cause:** Once an heir had a word of the removal, it no longer asked the gate, and so never learned of the reboot.
- **Fix:** It asks the gate for as long as it has work. It asks the quorum about the removal and the reboot side by side, since a quorum can confirm a reboot only of a member.
- **Cost:** None.
- **Test:** `tests/finds/resets/test_adding_rebooted_backend_stops_heirs.py`.
