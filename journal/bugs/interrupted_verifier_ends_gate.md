# A gate exited if it was stopped while its programs were verified

- **Found by:** A model tester, with `mixed_check.py` on seed 21015.
- **How it showed:** The lab began to starve a gate just after its backend's reboot. The gate exited with "Resource temporarily unavailable", and 26 phones were never reset, since the lab restarts nothing.
- **Cause:** The kernel's verifier gives up when a signal is pending, and libbpf tries only five times. The lab limits CPU with SIGSTOP, as `cpulimit` does. By the code, a balancer would have gone on without XDP.
- **Fix:** Both roles open the object afresh and load it again.
- **Test:** `tests/finds/host/test_interrupted_verifier_ends_gate.py`.
