# A forced removal in mid-handshake let a second backend answer

- **Found by:** A model tester's records, on 0.6.1 before its release.
- **How it showed:** 23 of 120 slow phones behind a NAT hung, and were never reset.
- **Cause:** A copy waited only for a gate that was silent. One that had left the set was taken never to have answered. A balancer that started just then knew nothing of that gate at all: `answers_check.py` had 52 second answers in one such round.
- **Fix:** One rule says which gates are [lost to their SYNs](../syn-copies.md#gates-that-are-lost), and a starting balancer stays out while its peers wait for one.
- **Test:** `tests/finds/placement/test_forced_removal_lets_two_backends_answer.py`. `AGateThatIsRemovedOrMissesItsDrainIsSentNoCopyOfAPeersSynAndNorIsAnother` and `ABalancerThatStartsAsAGateIsRemovedLeavesTheCopiesOfItsSynsToItsPeers` in `tests/unit/balancer_health_test.cpp`.
- **Cost:** For 2.6 s the removed gate's new SYNs are asked about, or dropped if a balancer has just come or gone. A balancer that starts then is up to 3 s later.
