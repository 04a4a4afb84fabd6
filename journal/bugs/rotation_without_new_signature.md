# A rotation by restarts left the old signature

- **Found by:** A model tester, on 0.4.0.
- **How it showed:** After `retire`, balancers held a set that nobody accepted, so it could not be recovered from them, nor loaded at their restart. Another tester showed it with phones, as rotation_by_restart.
- **Cause:** Only a reload asked for a new signature, once, with 3 s of patience.
- **Fix:** A controller keeps on disk the keys that it last signed with, and asks until it has signed with the present ones. Keeping them in the store would have made controllers at different steps take turns for ever.
- **Test:** `tests/finds/channel/test_rotation_without_new_signature.py`.
- **Cost:** One more version for each controller and step.
