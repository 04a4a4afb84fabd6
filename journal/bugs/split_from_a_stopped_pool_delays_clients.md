# Clients wait when a pool is switched off just after a split

- **Found by:** A model tester, in the fix for [split_lets_two_backends_answer](split_lets_two_backends_answer.md). 0.6.0 does not have it.
- **How it showed:** A port was split to a new pool, and the old pool's hosts were switched off. Of 500 clients that repeat their SYNs at 1, 3 and 7 s, 64 waited 7 s. It showed in four runs of five, and on 0.6.0 nobody waited over 5 s.
- **Cause:** For a while after a split, a new SYN is first offered to its former pool. If that gate then falls silent, the SYN's repeats are held for 3 to 4 s, which swallows the one at 3 s.
- **Fix:** A SYN that was only offered to the silent gate waits only while routers may be moving flows. Any hold now [ends before the try at 3 s](../syn-copies.md#a-finer-clock).
- **Test:** `tests/finds/placement/test_split_from_a_stopped_pool_delays_clients.py`. The tester's depended on the instant of the kill. This one first has the old gates claim the phones' buckets, so that each SYN is offered to them.
- **Cost:** A round trip of 3 to 4 s is no longer covered by the hold.
