# Heirs stayed in the backend's zone if zones were given one at a time

- **Found by:** A model tester.
- **How it showed:** Six running backends got their zones by one command each. The zone was lost and removed, and none of the first backend's clients was reset.
- **Cause:** A gate fetches only the sets that concern it, so it never learned its heirs' zones.
- **Fix:** An heir's receipt names the last set that concerned the heir, and the gate fetches that.
- **Cost:** A gate also fetches the sets that change its two heirs.
- **Test:** `tests/finds/resets/test_heirs_stay_in_own_zone.py`.
