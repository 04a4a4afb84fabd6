# Many aborts pushed out the phones that had missed theirs

- **Found by:** A model tester.
- **How it showed:** 30 phones without timestamps missed an abort. After 66,000 more aborts on that backend and a reboot, those that moved to another balancer were never reset.
- **Cause:** A gate kept 65,536 claims of connections that had gone, which is fewer than one deadline ends on a dense backend.
- **Fix:** It keeps that many more than it ever had open at once. Past that, [a peer's entry](new_phones_not_reset_after_reboot.md) is evidence, and that is what passes the test, whose aborts come a hundred at a time.
- **What is left:** The bound stays, since every balancer holds every claim, and a server that aborts 1,000 connections a second would add 3.6 M. A phone that is pushed out, and that no balancer tracks, is not told.
- **Cost:** A gate's claims can be twice its peak, plus 65,536, for an hour.
- **Test:** `tests/finds/claims/test_many_aborts_forget_phones.py`, and `GateClaims.ADenseBackendsDeadlinePushesOutNoClaim`.
