# A host's calls that are bound to a device hang when it gets the address

- **Found by:** A model tester, after [the fix for a host's own calls](../own-calls.md). 0.6.0 has it too.
- **Promise:** C1, N27.
- **How it showed:** Five of five IPv4 calls with `SO_BINDTODEVICE` hung once their host got the service's address. IPv6 calls went on. The manual says that open calls survive every change of services.
- **Cause:** `hover_take_reply` passes over a socket that is bound to a device, since the loopback cannot reach it. IPv4 then drops the reply, whose source is one of the host's own addresses.
- **Test:** `tests/finds/own_calls/test_bound_call_hangs_at_a_shared_address.py`.
- **Fix:** The reply is sent to the host's own address by the uplink, with `bpf_redirect_neigh`. That gives it a local route which names the uplink, and the uplink's outgoing filter turns it into the loopback. The kernel then checks no source, and finds the bound socket.
- **What failed:** We tied the reply to its socket with `bpf_sk_assign` and then sent it to the loopback. All calls hung, so the tie does not seem to survive the redirection. `accept_local` on the uplink would let in forged packets.
- **Status:** Fixed, since [the address is no longer local](../own_calls/foreign-address.md). Before that: Open for IPv6 behind a firewall that checks reverse paths. We built the same way for it. But IPv6 would seek a neighbour for the host's own address, so we named a multicast next hop, and the helper looks up no route if it is given one. The calls still hung.
