# Lookups wait while a gate's process is down

- **Found by:** Reading. It was a stated limit of 0.6.0.
- **Promise:** C3.
- **How it showed:** A gate was killed, and its balancer was restarted. A client without timestamps then hung. With the gate's process up it went on.
- **Cause:** Only the process answers lookups. It also joins fragments, raises a shrunk buffer, and keeps the programs ahead of another's filter.
- **Fix:** The gate's programs answer such a lookup themselves.
- **Tests:** `tests/finds/lookups/test_lookups_need_the_process.py`, in which 1 of 1 and 20 of 20 connections hung without the fix, and `Recovered.ConnectionsWithAContestedIdGoOnWhileBothGatesProcessesAreDown`.
- **Status:** Open for a lookup that must take a detour, and for the process's other jobs. `test_tcx_program_needs_the_process.py` is marked for one of those.

## The fix

A balancer also puts the question to the programs of a silent gate that returns its knocks. It asks such a candidate at once. After one round it asks [all other such gates](newest_phones_need_the_process.md), first those whose claims it lacks.
The programs say yes if an open socket owns the numbers, and otherwise nothing. That costs a balancer up to 10,000 datagrams a second.

Sending the packet itself would let it stray. Returning the question unchanged would let anyone on the way say yes. A no would have to cover handshakes, graves and moved sockets, and only a reset needs one.

Linux 7.3 refused the first form, naming an unset register in code that had not changed, and we suspected its verifier. A later form showed that the chain of calls took 576 bytes of stack. Run `test_bpf_stack.py` first.

No peer relays such a question, so a detour would still need the process. So would fragments, a shrunk buffer, and keeping the programs ahead of another's filter. [Pinning the link that overtakes such a filter](../experiments/pinned-overtaker.patch) made the marked test pass. But `tc` cannot remove such a link, so it would outlast taking the gate away, and hide an older release's filter after going back. Both are inferred.
