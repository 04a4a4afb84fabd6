# Short calls made a host's idle translated calls deaf

- **Found by:** A model tester, in [the fix for calls that a host's NAT changes](containers_port_hangs_hosts_call.md).
- **Promise:** B6.
- **How it showed:** After 10,000 short calls from a draining host, 10 of 10 idle ones heard nothing from their server.
- **Cause:** One table held the latest 8,192 such calls, closed or not.
- **Fix:** Calls that are opening or closing have a table of their own.
- **Cost:** About 1 MB.
- **Test:** `tests/finds/own_calls/test_short_calls_deafen_a_translated_call.py`. Without the fix it failed 3 runs of 5.
