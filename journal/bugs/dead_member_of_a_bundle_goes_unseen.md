# A balancer stays although one link of its bundle is dead (open)

- **Found by:** Reading [how the link is probed](../router-link.md#what-is-left).
- **How it shows:** In a unit test, half of the flows to one balancer are lost, and it stays for all of 25 s.
- **Cause:** A source port that stops leading back may only have been rehashed, so it is forgotten. The ports that are left all work.
- **On paper:** Peers could report the probes that reach them. That shows that a port leads nowhere, but not whose link it takes, unless it led here just before. After the first seconds none has. A balancer's share of all probes would show it, at ten probes a second in about 20 s, but routers with unequal weights look the same.
- **Test:** `RouterLinks.ADeadMemberOfABundleIsALoss`, marked.
- **Status:** Open. No fix has been built.
