# A container's calls lift its host's cap

- **Found by:** A model tester, in [the fix that frees places at once](../still-connected.md#freeing-a-place). It was never released.
- **Promise:** N12.
- **How it showed:** With a cap of 20, 160 phones were connected after a container had made as many short calls to its own host.
- **Cause:** Such a call takes no place at the turnstile, but gave one back as it ended.
- **Fix:** The gate notes each flow whose SYN-ACK the kernel itself sends out, and gives back no place for it. If a census has counted it, the process frees that place at its next tick.
- **Test:** `tests/finds/own_calls/test_containers_calls_lift_the_cap.py`.
- **Cost:** 1 MB, and one hash lookup as a connection ends. That was not timed.
