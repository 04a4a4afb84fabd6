# A gate that was paused went on resetting phones after an `undrain`

- **Found by:** A model tester, by reading `src/gate/drain/drain.cpp`.
- **How it showed:** A gate's process was paused as it reset phones at a deadline. `undrain` succeeded, and when the process went on, 15 of the 1,949 phones that were left were reset.
- **Cause:** `Gate::tick` checks the quorum's word once, and `Drain::close_some` then closes a batch of 16 to 4,096 sockets with no look at the clock. The more sockets a backend holds, the more of its time goes in those batches.
- **Fix:** It looks at the clock before each system call. A pause between the two left that call's sockets at risk, so [a timer's signal now empties the request](../warrants.md#the-last-instant).
- **Wrong turn:** A pause after polling 4,000 sockets fell between two batches, and showed nothing. The test waits for a batch's first RST on a tap.
- **Test:** `tests/finds/drain/test_paused_gate_resets_after_undrain.py`.
