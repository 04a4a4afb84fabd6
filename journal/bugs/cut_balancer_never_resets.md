# A balancer that was cut off from the controllers reset nobody

- **Found by:** A model tester, on 0.4.0.
- **How it showed:** After a backend's reboot, 20 to 23 of 60 phones were not reset in 15 s.
- **Cause:** A reset needs word that the balancer's set is the newest, and only a controller's own answer gave it.
- **Fix:** A peer passes on its own word, with its age.
- **Test:** `tests/finds/resets/test_cut_balancer_never_resets.py`.
- **Cost:** None. Such a reset comes up to a second later than by a controller's answer.
