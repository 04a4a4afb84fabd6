# A damaged keepalive hung a new connection

- **Found by:** A model tester, on 0.4.0.
- **How it showed:** The socket was made from a keepalive whose timestamp had a bit flipped, and PAWS refused all that followed.
- **Cause:** The gate replaced the segment by an ACK of its own, but kept its unchecked timestamp.
- **Fix:** A socket that is made from a replaced segment starts with no timestamp of the phone's. That came with opening from a later segment, before this test was run.
- **Test:** `tests/finds/tcp/test_damaged_keepalive_hangs.py`.
