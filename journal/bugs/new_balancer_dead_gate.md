# A gate whose process is down drops a new balancer's packets

- **Found by:** A model tester.
- **How it showed:** A balancer that the gate's `fleet.toml` did not list was added while the gate's process was dead. Stamped connections that moved to it hung, though they need no lookup and the old balancer could still carry them.
- **Cause:** Only the process can teach the filters a new balancer, since they cannot check a poll's signature. Until it returns they drop all that this one sends.
- **Fix:** None yet. Taking a stranger's packet that fits a socket would let any host on the fleet's network pass for a balancer. Listing the balancer in the gate's file beforehand avoids it, as the control does.
- **Test:** `tests/finds/gate/test_new_balancer_dead_gate.py`.
