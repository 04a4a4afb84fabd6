# SYNs that gates pass on overrun a slow start

- **Found by:** A model tester, on 0.6.0.
- **How it showed:** Under `--balance connections`, a new backend got about 600 of 3,000 clients in its first seconds, where 60 were due.
- **Cause:** While a pool grows quickly, every gate is over a bound that is a second old, except one that is warming. So that one kept each SYN that reached it.
- **Fix:** A warming gate's bound rises only by its due, so it passes the rest on. Meanwhile the other gates' bounds allow for 1.5 s of arrivals at the recent peak, so that few SYNs reach the rounds that go by plain weights.
- **What failed:** The first version still gave it 149 to 164 in four runs of six. We blamed lumpy counts, and took the peak rate. The cause was that a gate which fills so slowly passed for one that loses its clients, and then lost its shield. It now gets 56 to 64 in ten runs. Ending the passing before the plain rounds was rejected on paper: those rounds rescue a table that favours gates which have since filled up.
- **Cost:** While a backend of the pool warms, the others may run that much further over their shares.
- **Test:** `tests/finds/placement/test_passed_syns_overrun_slow_start.py`.
