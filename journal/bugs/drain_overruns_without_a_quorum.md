# A drain runs past its deadline without a quorum

- **Found by:** Reading the guarantees against the promise of a deadline.
- **How it showed:** The controllers were killed during a drain of 3 s. Its backend kept its clients until they were back.
- **Cause:** A gate resets nothing without [a quorum's fresh word](../fresh-word.md).
- **What was tried:** 0.3.0 closed on the word of any node that polled the gate. When a drain was called off across a partition, it reset every connection of that backend.
- **Why it stays:** In one run the controllers are down. In the other they are cut off from the gate and its balancers, and have acknowledged an `undrain`. The gate's side gets the same bytes in both. The first run needs resets at the deadline, and the second forbids them. Refusing every `undrain` that the gate has not confirmed would only move the harm: nobody could then stop the resets.
- **Test:** `tests/finds/drain/test_drain_overruns_without_a_quorum.py`, which is marked.
- **Status:** Open.
