# TIME_WAIT ignores the repeated end of an upload

- **Found by:** A model tester, on 0.6.0.
- **Promise:** C1, C10.
- **How it showed:** A phone missed the ACK of its last 12 kB and its FIN, and still waited for it after 30 s.
- **Cause:** TIME_WAIT keeps no byte count. The gate used its last window in place of one, and that was smaller than what the phone repeated.
- **Fix:** If the ACK number is exact, the sequence number may lag by a whole window, as for an open socket.
- **Test:** `tests/finds/tcp/test_time_wait_ignores_repeated_upload.py`.
