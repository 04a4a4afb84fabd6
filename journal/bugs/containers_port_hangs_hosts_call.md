# A host's call hangs if its own NAT changes it

- **Found by:** A model tester, in [the fix for containers' calls](../own-calls.md#containers). It was never released.
- **Promise:** B6, C1, N25.
- **How it showed:** A draining host and its masqueraded container both called the service. After 1,500 of the container's calls, 47 of the host's 200 hung. Open calls on such ports hung once the host got the address.
- **Cause:** Linux gives a call another port if a container's call has its own. The gate looked for the reply's socket before that was undone, found none, and marked the reply to be forwarded. A rule that turns a call to the service did the same.
- **Fix:** As such a call leaves, the gate notes its socket's name. A reply is delivered if that socket still exists, so the host accepts no packet that it refused before. Calls that are opening or closing have [a table of their own](short_calls_deafen_a_translated_call.md).
- **Not built:** Delivering every marked reply, which would let forged ones in by the loopback. Asking the firewall's own table, which the programs could do only where its module was loaded before them.
- **Cost:** About 2 MB, and two hashes for each segment of an own call to the fleet, which we did not time.
- **Status:** Fixed, since [the address is no longer local](../own_calls/foreign-address.md). Before that: Open for such a call that has sent nothing since the host got the address, or since 8,192 others did that are still open or were reset by their servers. It hears nothing until it sends. Noting calls earlier would mean examining all that every host sends.
- **Test:** `tests/finds/own_calls/test_containers_port_hangs_hosts_call.py`, whose last test is marked.
