# A gate silences a transparent proxy on a host with containers

- **Found by:** A model tester, in the first form of [the fix for containers' calls](../own-calls.md#containers). It was never released.
- **Promise:** C1, C10.
- **How it showed:** A host had an idle bridge, and a rule that delivered marked packets to itself. All its marked connections went silent as its gate started.
- **Cause:** The gate set `src_valid_mark` on the uplink, so Linux looked each source up by that rule, and found it local.
- **Fix:** The gate leaves that setting alone, and hands containers' IPv4 replies to the loopback.
- **Test:** `tests/finds/own_calls/test_transparent_proxy_loses_its_upstream.py`.
