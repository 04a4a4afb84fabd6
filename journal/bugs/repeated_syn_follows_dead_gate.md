# A repeated SYN goes to a gate that has been dead for over 2 s

- **Found by:** The [independent check](../independent-check.md), on a1c4764: one SYN among 37,202 connections broke `silent_gates_are_left_out`. The same seed had passed twice, by luck: on a busier machine it then failed 6 times of 9.
- **How it showed:** A gate's process died. Half a second later a phone dialled from a port whose last socket was still open there, so its SYN was offered to that gate. The kernel challenged it, and the phone's RST needed a lookup that nobody could answer. The phone repeated its SYN, and the balancer sent that to the dead gate too, 1.5 and 2.5 s after its death (H3).
- **Cause:** The fix for [syn_copy_while_gate_is_down](syn_copy_while_gate_is_down.md) let a copy follow its SYN to a silent gate for up to 4 s. It takes a handshake that began in the 0.7 s before the gate was missed, and stays unfinished for 2 s.
- **Fix:** The balancer drops such a copy. It reaches neither the dead gate nor a second backend, and after 4 s the table places it. The other ways by which a SYN is offered already pass over silent gates.
- **Options that lost:** Placing the copy elsewhere brings the resets back. Excusing repeats in the check would have weakened H3, and for nothing: 2 s after their process has gone, a gate's programs answer no SYN. Our wrong guess was that two SYN-ACKs had been lost; the captures showed the reused port.
- **Cost:** If a gate's answer is lost just as its process dies, the phone connects 4 s after its first SYN (7 s if it backs off from the first try), where it could after 1 s.
- **Test:** `tests/finds/placement/test_repeated_syn_follows_dead_gate.py`: 7 late SYNs without the fix. The unit test that demanded the old way is replaced by `ACopyOfASilentGatesSynWaitsOnlyIfItsProgramsRun`.
