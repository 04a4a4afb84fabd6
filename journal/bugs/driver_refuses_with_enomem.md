# A driver's ENOMEM left a balancer announced and not forwarding

- **Found by:** A model tester, on 0.5.0.
- **How it showed:** 18 to 29 of 60 phones failed, and nothing was logged.
- **Cause:** The refusal passed for a shortage, which ended each round of upkeep before `hover-in` was set up.
- **Fix:** A refusal is never a shortage, and a card is not asked again until its MTU changes.
- **Test:** `tests/finds/host/test_driver_refuses_with_enomem.py`.
