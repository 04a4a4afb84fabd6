# A SYN's copy reaches a second backend while the first gate is down

- **Found by:** A model tester, from [the cases that are left](../ranking-evidence.md#copies-of-a-syn).
- **How it showed:** Ten phones behind a NAT had connected, and their last ACKs were lost. Their gate's process died, and a copy of each SYN came. After the gate's return 5 were reset and 5 were silent. Without the copies all were answered.
- **Cause:** `offer_syn` passed over a silent gate, which might not bounce the offer. So another backend answered the copy with its own cookie, and the NAT followed that number.
- **Fix:** A copy goes to no other gate while the silent one's programs [answer knocks](new_balancer_dead_gate.md). It was first sent to that gate, and [is now dropped](repeated_syn_follows_dead_gate.md). Doing so for every silent gate would have kept a crashed backend's new phones waiting 3 s longer.
- **Cost:** If the gate's answer is lost, the phone waits until 4 s after its first SYN.
- **Test:** `tests/finds/placement/test_syn_copy_while_gate_is_down.py`. The list's other cases have none.
