# A published port takes the host's calls to another pool

- **Found by:** A model tester.
- **Promise:** N25.
- **How it showed:** Docker's rule for `-p 5222:80` took 10 of 10 calls to a service's port 5222 into an unrelated container, once the host had that service's address.
- **Cause:** The rule matches every local address, and NAT comes before the gate's filters.
- **What failed:** We [translated each call for a far door to its own destination](../experiments/own-calls-pass-nat.patch), ahead of the host's rules, so that it met none of them. All 10 calls then reached the right pool. But 10 of 10 calls passed by a proxy that the operator had chosen, and 3 of 3 redirected calls of a container hung. `nft flush ruleset` would end it too.
- **Status:** Fixed, since [the address is no longer local](../own_calls/foreign-address.md). Before that: Open. An operator's rule that sends those calls to a proxy in a container makes the very same packets, and [must work](redirected_container_call_hangs.md). The address cannot be kept out of the rule's test, since `bind` asks the same table. A server in a published container needs it there as well. Left to try: read the host's rules, and translate only the ports of those that test for a local address. Publish the port at one address to avoid it.
- **Test:** `tests/finds/own_calls/test_published_port_takes_own_calls.py`.
