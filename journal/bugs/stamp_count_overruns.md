# 128 timeouts in a row hung a stamped phone for good

- **Found by:** A model tester, on 0.4.0.
- **How it showed:** After 70 s without a route, or 140 s out of reach of a server that retransmits every second, every stamped phone refused all segments (PAWS).
- **Cause:** The count steps at each timeout, and an advance of 128 is backwards.
- **Fix:** The gate moves the count past whatever a stuck phone echoes, and keeps that shift in socket storage. See [stamps-that-heal.md](../stamps-that-heal.md).
- **Test:** `tests/finds/tcp/test_stamp_count_overruns.py`.
- **Cost:** The first copy after such an outage is refused, so the phone waits one more timeout. Each packet costs a look at the socket's storage.
