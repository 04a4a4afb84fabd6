# A balancer stays while its firewall bars a further service (open)

- **Found by:** Reading, when services were built.
- **How it shows:** One balancer of three forwards nothing to a second service's address, and reads as ready.
- **Cause:** It sends its probes through its own firewall only for the default service.
- **What failed:** [A patch](../experiments/firewall-of-every-service.patch) tried every door, and withdrew a balancer if half of the fleet barred fewer. It passed ten runs of ten. But it [withdrew balancers that are never sent that service](edge_balancers_withdraw_for_an_inner_service.md), and so took another service down.
- **Rejected on paper:** Taking any barred door for a fault. A service may admit only a few networks, and every balancer would then fail `hover doctor`.
- **What a fix would need:** It is not enough that the barred service is sent here. A balancer leaves for all services at once, so its peers must be sent every other one that it carries. Each balancer would have to probe each address through the router, and see those probes before its firewall does. That was not built.
- **Test:** `tests/finds/health/test_firewall_on_a_second_service_goes_unseen.py`, marked.
- **Status:** Open.
