# The last routed balancers withdrew for a peer that no router used

- **Found by:** A model tester, on the work for 0.5.0.
- **Promise:** B5, B13, C1, L8.
- **How it showed:** Two balancers were cut off from the router and the third, and the third from one backend. After 4 s ECMP was empty, and the other backends' 44 connections hung. None did if the two had lost the controllers too.
  And where every balancer's firewall lacked a new port, mending that of one which was out of BGP withdrew the rest: 30 of 30 phones on the old port hung, and none without the mending.
  0.4.0 passes the first case; the second was not tried on it.
- **Cause:** `is_outdone()`, `must_yield()` and `roll_for()` take a ready peer for one that gets traffic. One blocked port of several also counts as a fault in every family, for which one sound peer is enough.
- **Test:** `tests/finds/withdrawal/test_yields_to_unrouted_peer.py`.
- **Fix:** A balancer now leaves only when it has lost most gates, and for some ports only if at least half stay. The graver cases came [later](lost_balancer_yields_to_nobody.md).
