# An old member took its seat in a new cluster

- **Found by:** A model tester, on 0.4.0.
- **How it showed:** The controller that "would not return" did, and 173 of 518 acknowledged adds were gone, or changes stopped.
- **Cause:** Every cluster had one token, so the same ids, and logs of different clusters were compared.
- **Fix:** Each founding has a random token and a generation. A seat is a member's only if the ids match. See [refounding.md](../refounding.md).
- **Test:** `tests/finds/store/test_refounding_meets_old_member.py`.
- **Cost:** Nothing.
