# A flood stopped resets after a reboot

- **Found by:** A model tester, on 0.4.0.
- **How it showed:** 40 of 40 phones without stamps were not reset, for 35 minutes.
- **Cause:** An unsure gate called every segment a possible handshake.
- **Fix:** Only rows that overflow are unsure, and there the segment must fit a good cookie: see [the cache](../one-entry-one-handshake.md). One phone in 130 still does by chance. The default cache holds the test's flood whole, so unit tests and the simulation cover the rest.
- **Test:** `tests/finds/resets/test_flood_stops_reboot_resets.py`.
