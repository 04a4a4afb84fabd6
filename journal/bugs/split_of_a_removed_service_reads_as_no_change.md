# A split of a service that was being removed read as no change

- **Found by:** The seeded test of changes, once it covered every kind.
- **How it showed:** `service split` on a draining service said "Already so". But it was stored, and took effect if the removal was called off.
- **Cause:** For a service that is not open, only its state was compared.
- **Fix:** The rest is compared too, unless the state itself changes.
- **Test:** `TheSameHoldsForEveryKindOfChangeWhileServersComeAndGo` in `tests/unit/control_services_test.cpp`.
