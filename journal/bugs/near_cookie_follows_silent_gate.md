# A reused port's packet follows a silent gate's entry by chance

- **Found by:** A model tester, from what [silent_gates_entry_strays](silent_gates_entry_strays.md) left.
- **How it showed:** A phone dialled again from its port, by another balancer, while its last backend's gate was down. Its second message came by the first balancer, and was sent to the old backend's host. The right backend still answered it.
- **Cause:** A silent gate's entry fits any ACK number within 16 MiB, and one new cookie in 128 falls there. Only a first segment can be seen to answer a cookie.
- **Fix:** Such a packet waits for a lookup, and goes to the silent gate only if every other candidate denies it. See [Loose entries](../loose-entries.md), which has the odds that are left.
- **Test:** `tests/finds/lookups/test_near_cookie_follows_silent_gate.py`. It looks for such a phone among 2,500. Among 1,000 it found none in about one run in 1,500.
- **Cost:** While a gate is silent, an ACK that leaps over 256 KiB waits one round trip inside the fleet.
