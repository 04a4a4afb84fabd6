# A split can go to a pool whose servers do not listen

- **Found by:** A model tester.
- **How it showed:** `service split default green=100` succeeded although nothing listened in `green`, and all 20 new clients failed.
- **Cause:** A gate tries only the ports that name its pool. So [the guard](../guards-by-effect.md) knows nothing of this one, and trusts a gate that is up.
- **Test:** `tests/finds/operator/test_split_to_an_untried_pool.py`.
- **Status:** Open. The split is refused if the pool was named with 0% first. To refuse it otherwise would break a documented use. The command could take that first step itself, but that is two changes, and has not been tried.
