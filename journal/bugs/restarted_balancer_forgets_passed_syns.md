# A balancer's restart let two backends answer a SYN that had been passed on

- **Found by:** A model tester.
- **How it showed:** A gate at its cap passed SYNs on, a balancer restarted, and the gate had room again. It answered the copies too. Behind a NAT, 17 of 120 phones with a round trip of 2.8 s broke.
- **Cause:** The gate leaves a SYN that it has bounced to the balancer that took the bounce, and the new process did not know where that had gone.
- **Fix:** [A balancer that has just started](../syn-copies.md#a-balancer-that-starts) first offers each SYN to the gates that have answered any in its bucket.
- **Test:** `tests/finds/record/test_restarted_balancer_forgets_passed_syns.py`.
- **Cost:** For its first 6 s, a balancer's control thread handles up to 2,000 SYNs a second, and each may be bounced once by each of those gates.
- **Status:** Open again, and marked. One of the later fixes brought it back. On a busy machine 40c27c5b failed 4 runs of 7, with 16 and 26 of 120 phones broken in the two that we read. 87014d3a passed 4 of 4 beside it.
  It is untraced. We suspect 1aa461f2, by which a gate claims the bucket of a SYN that it passes on, or df95d6fd, which changed when a gate may pass one on.
