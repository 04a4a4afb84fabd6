# A host's calls that are bound to a device hang when it gets the address

- **Found by:** A model tester, after [the fix for a host's own calls](../own-calls.md). 0.6.0 has it too.
- **Promise:** C1, N27.
- **How it showed:** Five of five IPv4 calls with `SO_BINDTODEVICE` hung once their host got the service's address. IPv6 calls went on. The manual says that open calls survive every change of services.
- **Cause:** `hover_take_reply` passes over a socket that is bound to a device, since the loopback cannot reach it. IPv4 then drops the reply, whose source is one of the host's own addresses.
- **Test:** `tests/finds/gate/test_bound_call_hangs_at_a_shared_address.py`.
- **Status:** Open. We tied the reply to its socket with `bpf_sk_assign` and then sent it to the loopback. All calls hung, IPv6 too, so the tie does not seem to survive the redirection. `accept_local` on the uplink would let in forged packets. A third mark, which passes the local table only in the check of the source, was not tried.
