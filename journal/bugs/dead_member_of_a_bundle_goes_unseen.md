# A balancer stays although one link of its bundle is dead (open)

- **Found by:** Reading [how the link is probed](../router-link.md#what-is-left).
- **How it shows:** In a unit test, half of the flows to one balancer are lost, and it stays for all of 25 s.
- **Cause:** A source port that stops leading back may only have been rehashed, so it is forgotten. The ports that are left all work.
- **What failed:** [Keeping a port that has led here, and counting its lost trains](../experiments/lost-way-is-a-loss.patch). Sound balancers then counted a rehash, a brief cut or a filter on their probes as a lossy link, and four unit tests of that failed. The marked test still did not get its one withdrawal.
- **On paper:** Peers could report the probes that reach them. That shows that a port leads nowhere, but not whose link it takes, unless it led here just before. After the first seconds none has. A balancer's share of all probes would show it, at ten probes a second in about 20 s, but routers with unequal weights look the same.
- **Test:** `RouterLinks.ADeadMemberOfABundleIsALoss`, marked.
- **Status:** Open. BFD or LACP on each member of the bundle has the router drop that link.
