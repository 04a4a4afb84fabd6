# After a flood, a blind ACK opened a socket from a forged address

- **Found by:** A reading of [the cookie's odds](../cookie.md).
- **How it showed:** One random ACK in 2^23 was accepted, after a flood that the sender could make: a few fakes overflow some row of the cache.
- **Cause:** A row that had lost one handshake took any cookie with a good seal.
- **Fix:** The gate [remembers what it pushes out](../overflow.md), and takes no other cookie.
- **Test:** `ACookieThatWasNeverGivenOutOpensNothing` in `tests/unit/gate_overflow_test.cpp`, on the model and on the kernel.
- **Cost:** 21 MB at the default size.
- **Status:** Open after a flood of over 2 million SYNs at one gate. `ACookieThatWasNeverGivenOutOpensNothingEvenThen` is marked.
- **Built and rejected:** Taking no forgotten cookie passes the test, and refuses real phones. See [the trials](../placing-trials.md).
