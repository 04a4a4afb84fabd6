# The probe tripped a firewall's rate limit

- **Found by:** A model tester, on 0.4.0.
- **How it showed:** Behind a limit for each address, as `ufw limit` sets, a sound backend got 32 of 200 phones instead of 100.
- **Cause:** Two probes a second came from one address.
- **Fix:** After an unanswered probe the next comes from another of 128 addresses, or from the first in turn, which a firewall may list. Trusting real phones instead would flap, since a blocked backend gets none.
- **Test:** `tests/finds/health/test_probe_trips_rate_limit.py`.
- **Cost:** Such a firewall logs a drop every few seconds. One that drops all addresses reserved for examples must still let the first in.
