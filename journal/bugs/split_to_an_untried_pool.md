# A split could go to a pool whose servers do not listen

- **Found by:** A model tester.
- **How it showed:** `service split default green=100` succeeded although nothing listened in `green`, and all 20 new clients failed.
- **Cause:** A gate tries only the ports that name its pool. So [the guard](../guards-by-effect.md) knew nothing of this one, and trusted a gate that was up.
- **Fix:** The controller asks those gates, in a poll, whether the kernel has a listener for that address and port, and whether their readiness checks pass. That needs no address on the host, so nothing is committed first.
- **Test:** `tests/finds/changes/test_split_to_an_untried_pool.py`.
- **Cost:** Such a split takes one poll longer. A server that can bind only once its host has the address needs its pool named with 0% first. A gate of 0.6.0 is still trusted.
