# A backend that had not tried its server stood in for a port's last one

- **Found by:** A model tester, on 0.6.1. 0.6.0 has it too.
- **How it showed:** A backend with a frozen server or a firewall was brought in, and the port's last sound one was drained at once. That succeeded, and none of 20 new clients was answered.
- **Cause:** The guard took an answer with no fault for a yes. A gate needs up to 1.3 s to find these two.
- **Fix:** A gate says while a door is on trial. That ends once a probe is answered and a thread waits to accept, or else after 15 looks. The guard waits for it, if no other backend serves the port.
- **Rejected:** The 3 s that `--wait` allows, which would delay every such drain, and each first one after a controller's restart.
- **Test:** `tests/finds/operator/test_untried_backend_frees_last_server.py`.
- **Cost:** Such a change can wait 2.5 s, not 1 s.
