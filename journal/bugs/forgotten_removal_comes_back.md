# A gate's copy brought back a backend whose tombstone was erased

- **Found by:** A model tester, on c9ce962.
- **Promise:** K2.
- **How it showed:** A copy that was made while a backend was leaving counted as a lost change once that backend's tombstone was erased. An idle gate would have offered it, with no fault anywhere, and the backend would have come back as held.
- **Cause:** The end of a removal takes the removal's date, so the horizon passed the tombstone and not the copy.
- **Fix:** A leaving member from before the horizon is no news. A restore leaves it out by the same rule.
- **Test:** `Tombstones.ACopyFromTheMiddleOfAForgottenRemovalIsNoNews`.
