# A balancer's restart let two backends answer a SYN that had been passed on

- **Found by:** A model tester.
- **How it showed:** A gate at its cap passed SYNs on, a balancer restarted, and the gate had room again. It answered the copies too. Behind a NAT, 17 of 120 phones with a round trip of 2.8 s broke.
- **Cause:** The gate leaves a SYN that it has bounced to the balancer that took the bounce, and the new process did not know where that had gone.
- **Fix:** [A balancer that has just started](../syn-copies.md#a-balancer-that-starts) first offers each SYN to the gates that have answered any in its bucket.
- **Test:** `tests/finds/placement/test_restarted_balancer_forgets_passed_syns.py`.
- **Cost:** For its first 6 s, a balancer's control thread handles up to 2,000 SYNs a second, and each may be bounced once by each of those gates.

## It came back

- **How it showed:** The test failed 4 runs of 7, and later 5 of 6, with 8 to 26 of 120 phones broken. We marked it as a known issue, which was wrong: it had passed before.
- **Cause:** A balancer made the offers only if it had some claim when it caught up. But a gate with over 217 claims first sends an outline, which is enough to catch up on and leaves handshakes out.
  So the first fix had seldom worked in a fleet of any size. The test's gates were near that number, and by our count 1aa461f2 took the full one over it. Nor were offers made for SYNs that came before the balancer was ready.
- **Fix:** A balancer counts as new from its start, until it has all the claims and finds none. It holds a SYN until the claims of that bucket have come (`src/balancer/placement/early_syns.hpp`).
- **Test:** The same one, unchanged, and `EarlySynTest`, three of whose cases fail without the fix.
- **Cost:** A starting balancer's SYNs wait for the claims. After 0.75 s they are dropped, and their clients try again.
- **Wrong guesses:** We suspected df95d6fd and three later commits. Our first version also waited for a gate that had missed all its polls, and a unit test caught that.
