# Packets that came by a second link needed the gate's process

- **Found by:** A model tester, on 0.4.0.
- **How it showed:** With asymmetric routes and the process dead, 10 of 10 stamped connections hung.
- **Cause:** Devices were chosen by the way back to the balancers.
- **Fix:** A device also gets the filter once a balancer's datagram has reached the process by it, unless `--interface` is given or its settings would drop phones' packets. Putting it on every device was rejected: the filter runs before the firewall, so a public device would take forged tunnels.
- **Test:** `tests/finds/host/test_second_link_needs_the_process.py`.
- **Cost:** After a restart the process carries such packets until the next poll.
