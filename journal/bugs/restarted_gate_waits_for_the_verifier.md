# A restarted gate takes no clients until its programs are verified

- **Found by:** Reading. 0.6.0 has it too.
- **How it showed:** A client that dialled 0.2 s after the gate had started got no answer to its first SYN.
- **Cause:** The new process invites no clients to the earlier one's programs, which may be of another release.
- **Test:** `tests/finds/host/test_restarted_gate_waits_for_the_verifier.py`.
- **What failed:** We [let the new process invite clients while its programs are verified](../experiments/invite-while-verifying.patch). The first SYN still went unanswered. By reading, that is because a new process also listens for 0.6 s first, since it may have missed its own drain.
- **Status:** Open. [The time was halved](../verifier-time.md).
