# `undrain --wait` passed a build that served nobody

- **Found by:** A model tester, on 0.4.0.
- **How it showed:** The manual's deploy loop put a build that never accepts, or never answers its `--ready-check`, on 3 of 3 backends.
- **Cause:** `serving` meant that no fault had been found yet. A draining gate does not try its server, so that was always so just after an undrain.
- **Fix:** A backend is `serving` once its gate's answers, all newer than the change, have shown it accepting with no fault for 3 s. That is longer than a gate takes to find any fault that it can name. A message in which the gate lists its proofs would be quicker and would not depend on the gate's having its CPU, but gates of 0.4.0 would not send it, and a deploy may run in mid-upgrade.
- **Test:** `tests/finds/cli/test_undrain_wait_passes_bad_build.py`.
- **Cost:** Each `add --wait` and `undrain --wait` takes 3 s longer. Until 0.6.1, a gate that answered polls but was too starved to examine its server could still pass. It now counts its looks, and must have made 20.
