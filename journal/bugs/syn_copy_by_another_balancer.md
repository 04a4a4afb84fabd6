# A SYN's copy by another balancer reached a second backend

- **Found by:** A model tester, from the limits of [two_backends_one_handshake](two_backends_one_handshake.md).
- **How it showed:** After an undrain between the two copies, 15 of 30 connected phones behind a NAT were reset or silent.
- **Cause:** Only the balancer that had placed the first copy knew where it went, and no gate claimed the connection yet.
- **Fix:** For 8 s each balancer remembers whom a slot was taken from, and whose health changed (`src/packet/balancer/placement/moves.hpp`). It offers a SYN that it has not seen to those gates first. See [Ranking evidence](../ranking-evidence.md#copies-of-a-syn), which lists what is left.
- **What went wrong on the way:** The first test passed without the fix, since its NAT never saw the copy. The first fix also tried gates whose claims were older than the change. That sent every moved SYN through the control thread after each change, and was dropped.
- **Test:** `tests/finds/placement/test_syn_copy_by_another_balancer.py`.
- **Cost:** Up to 4 MB. After a change, up to 2,000 SYNs a second pass through the control thread and are bounced. If their former backend crashes just then, they are lost until its gate is found silent.
