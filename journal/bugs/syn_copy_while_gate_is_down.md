# A SYN's copy reaches a second backend while the first gate is down

- **Found by:** A model tester, from [the cases that are left](../ranking-evidence.md#copies-of-a-syn).
- **How it showed:** Ten phones behind a NAT had connected, and their last ACKs were lost. Their gate's process died, and a copy of each SYN came. After the gate's return 5 were reset and 5 were silent. Without the copies all were answered.
- **Cause:** `offer_syn` passes over a silent gate, which could not bounce the offer. So another backend answers the copy with its own cookie, and the NAT follows that number.
- **Fix:** None yet.
- **Test:** `tests/finds/clients/test_syn_copy_while_gate_is_down.py`. The list's other cases have none.
