# A published port takes the host's calls to another pool

- **Found by:** A model tester.
- **Promise:** N25.
- **How it showed:** Docker's rule for `-p 5222:80` took 10 of 10 calls to a service's port 5222 into an unrelated container, once the host had that service's address.
- **Cause:** The rule matches every local address, and NAT comes before the gate's filters.
- **Status:** Open. An operator's rule that sends those calls to a proxy in a container makes the very same packets, and [must work](redirected_container_call_hangs.md). The address cannot be kept out of the rule's test, since `bind` asks the same table. Publish the port at one address to avoid it.
- **Test:** `tests/finds/gate/test_published_port_takes_own_calls.py`.
