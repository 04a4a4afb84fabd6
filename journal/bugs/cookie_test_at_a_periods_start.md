# A test of old cookies failed in the first 3 s of every 35 minutes

- **Found by:** A model, in one run of the unit tests.
- **How it showed:** `ACookieIsNoGoodAfter35Minutes` saw a reset where it expects a bounce.
- **Cause:** The test was wrong. A cookie's period is 2^21 ms, which is 2.8 s short of 35 minutes. That early in a period, a cookie of 35 minutes is two periods old, and a void cookie with the backend's own stamp rightly draws a reset. The run came 25,166 s after the boot, and the thirteenth period begins at 25,165.8 s.
- **Fix:** The cookie is exactly one period old, so it must be refused a little sooner than before.
- **Test:** `tests/unit/gate_cookie_cases_test.cpp`.
