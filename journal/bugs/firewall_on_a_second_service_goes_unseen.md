# A balancer stayed while its firewall barred a further service

- **Found by:** Reading, when services were built.
- **How it showed:** One balancer of three forwarded nothing to a second service's address, and read as ready.
- **Cause:** It sent its probes through its own firewall only for the default service.
- **Fix:** It tries every door, 64 at a time, and tells its peers how many are barred. That is a fault if half of the balancers bar fewer.
- **Rejected on paper:** Taking any barred door for a fault. A service may admit only a few networks, and every balancer would then fail `hover doctor`. Excusing those that had seen a client would have made the rest leave for good.
- **Cost:** Up to 768 more probes a second through the host's own stack. With 2,000 doors, finding a fault takes up to 16 s. A firewall rule that is rolled out takes the first balancers out until half have it.
- **What is left:** Nothing is found on a host that has a gate too, or if most balancers have the fault.
- **Test:** `tests/finds/balancer/test_firewall_on_a_second_service_goes_unseen.py`.
