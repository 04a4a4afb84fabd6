# A short outage cuts the reply of a server that is bound to a device

- **Found by:** A model tester, in [the fix for a lower MTU](../lower-mtu-ends-orphan.md). 0.6.0 did not have it.
- **Promise:** C1, C10.
- **How it showed:** A server with `SO_BINDTODEVICE` wrote 100,000 bytes and closed, while its phones heard nothing for 1.5 s. Each phone got one segment, and then neither more nor a reset. Nobody had changed the MTU.
- **Cause:** Such a socket is routed by its own device and not by `hover0`, so its MTU is 1,500 for good. `await_new_mtu` takes that for an MTU that the next retransmission will lower, and drops every ACK once a closed socket has timed out twice.
- **Test:** `tests/finds/paths/test_bound_servers_reply_is_cut_short.py`.
- **Fix:** The ACK is not dropped if the socket's cached route is by another device than the gate's. A first form asked for the gate's device, and brought the old bug back, since a socket that is timing out may have no cached route.
