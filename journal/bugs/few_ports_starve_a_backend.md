# A backend that the hash starves is not helped

- **Found by:** A reading of [the correction of shares](../shares-and-reuse.md).
- **How it showed:** In the unit test's model, a backend of eight that the hash sends a third too little ends 29% under its share. That takes clients with a few dozen 5-tuples for each backend.
- **Cause:** Balancers count finished handshakes. By those, a backend that is sent too few SYNs looks like one that loses them, so one that is over 20% behind is ignored.
- **Tried:** Helping it all the same brought the error to 7.0%, and to 3.4% with twice the bounces allowed. But a backend that loses its SYNs then had 18,912 and 38,060 SYNs passed on for its sake in two minutes, and would lose a part of those too.
  A client that cannot connect is worse than an uneven share, so neither was kept.
- **Fix:** Gates report the SYNs that they answer. A backend that finishes nine in ten of them is helped, up to 40% behind. In a flood none does, and the old rule holds.
- **Test:** `ABackendThatTheHashStarvesByAThirdEndsWithinItsShare` in `tests/unit/balancer_shares_test.cpp`.
- **Cost:** Up to 7 bytes in each answer to a poll. A backend that loses 20 to 40% of its clients before it answers them is now sent more.
- **Status:** Open beyond 40%, and `ABackendThatTheHashStarvesByHalfEndsWithinItsShare` is marked. At first there was no such floor. A second reader saw that a backend which loses half of its SYNs before answering then passes for a starved one, and that our change to the test's model had hidden that. Only a count of the SYNs that each balancer sends to each gate would tell them apart.
