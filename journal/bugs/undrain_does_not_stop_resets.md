# Phones were reset after an acknowledged `undrain`

- **Found by:** A model tester, on 0.4.0.
- **How it showed:** With the backend cut off just after its deadline, 2,855 of the 4,863 phones that were left 0.5 s after the undrain were reset.
- **Cause:** The gate held a word that was good for 3 s, and only drains waited for their gates.
- **Fix:** [Any change that calls a drain off waits](../calling-off-a-drain.md) for the gate, or for its word to lapse.
- **Test:** `tests/finds/drain/test_undrain_does_not_stop_resets.py`, and `Controllers.DrainIsCalledOffOnlyOnceItsGateKnowsOrItsWordHasLapsed`.
- **Cost:** 3 s for such a change if the gate is silent.
