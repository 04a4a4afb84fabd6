# A restarted gate takes no clients until its programs are verified

- **Found by:** Reading. 0.6.0 has it too.
- **How it showed:** A client that dialled 0.2 s after the gate had started got no answer to its first SYN.
- **Cause:** The new process invites no clients to the earlier one's programs, which may be of another release.
- **Test:** `tests/finds/gate/test_restarted_gate_waits_for_the_verifier.py`.
- **Status:** Open. [The time was halved](../verifier-time.md), and nothing more has been built.
