# The gate's process saw no socket that is bound to a device

- **Found by:** A model tester, on 0.4.0.
- **How it showed:** With `SO_BINDTODEVICE`, 9 of 20 phones were reset as orphans when a balancer stopped, and none was closed at a deadline.
- **Cause:** The process ran its look as if on the loopback, and destroyed sockets with no device named.
- **Fix:** It looks through each device that takes the balancers' packets, and destroys a socket by the device that it is bound to.
- **Test:** `tests/finds/tcp/test_server_bound_to_device.py`.
- **Cost:** A look that finds nothing costs a system call for each such device.
