# Eviction resets the clients of a backend that is only cut off

- **Found by:** Reading, in 0.6.0.
- **How it showed:** With `--evict-silent-after-s 5`, a backend was cut off from the controllers and balancers for 10 s. It was evicted and its idle clients were reset, although its heirs heard it all along.
- **Cause:** Only controllers' and balancers' evidence counted.
- **Fix:** A gate's answer to a controller names the gates whose wills it holds and still hears. That is a sign of life.
- **Cost:** Such a backend stays in the set for as long as an heir hears it, and its clients wait. It gets no new ones.
- **What is left:** A backend that no node hears. Take two runs: in one it has lost its power, and in the other its packets to every node are dropped. Every other node gets the same bytes in both. The operator has asked for an eviction in the first, within a time that the cut outlasts, so waiting is no answer. Its clients' packets cannot tell either, since idle clients send none and replies bypass the fleet.
- **Test:** `tests/finds/resets/test_cut_off_backend_is_evicted.py`. The second test is marked.
- **Status:** Open for that case. Eviction is off by default.
