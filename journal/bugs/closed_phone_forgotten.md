# A phone that missed its FIN was forgotten

- **Found by:** A model tester.
- **How it showed:** A server closed 30 connections whose phones had no timestamps and were out of reach. After a reboot, those that moved to another balancer were never reset.
- **Cause:** A gate took a FIN for heard as it left. Only a census that saw the socket still waiting corrected that, and a dense backend's are 5 minutes apart.
- **Fix:** A socket that times out with its FIN unacknowledged counts as aborted, so its hash is kept for an hour. [A peer's entry](new_phones_not_reset_after_reboot.md) is evidence too.
- **Cost:** A notice for each such retransmission.
- **Test:** `tests/finds/claims/test_closed_phone_forgotten.py`, and `GateClaims.AFinThatIsSentAgainMayNotBeHeard` for the gate's part alone.
