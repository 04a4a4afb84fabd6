# A SYN that two backends had answered stopped resets after a reboot

- **Found by:** A model tester, on 0.4.0.
- **How it showed:** 20 of 20 phones without stamps were not reset, for 35 minutes.
- **Cause:** The loser had an entry for the flow, and so called every segment of it a possible handshake.
- **Fix:** That now takes the very cookie, which [the cache](../one-entry-one-handshake.md) holds.
- **Test:** `tests/finds/resets/test_second_syn_stops_reboot_resets.py`.
