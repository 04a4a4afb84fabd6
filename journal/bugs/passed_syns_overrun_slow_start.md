# SYNs that gates pass on overrun a slow start

- **Found by:** A model tester, on 0.6.0.
- **How it showed:** Under `--balance connections`, a new backend got about 600 of 3,000 clients in its first seconds, where 60 were due.
- **Cause,** by reading: `Leveller::pour` gives a warming gate a full bound, and a SYN's last placements go by plain weights.
- **Test:** `tests/finds/balancer/test_passed_syns_overrun_slow_start.py`.
- **Status:** Open. No fix has been tried.
