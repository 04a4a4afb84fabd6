# After a flood a late segment reopened a closed connection

- **Found by:** A model tester, on 0.4.0.
- **How it showed:** Its message was read twice, on a draining backend.
- **Cause:** The gate took any good cookie that had no grave.
- **Fix:** A table of [spent cookies](../spent-cookies.md), which a flood cannot touch. The default cache now holds this flood whole, so the test also runs with a small one.
- **Test:** `tests/finds/handshake/test_flood_reopens_closed.py`.
- **What is left:** [forgotten_cookie_read_twice](forgotten_cookie_read_twice.md), which is open.
