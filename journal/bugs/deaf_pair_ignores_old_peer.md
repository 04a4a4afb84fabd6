# Two deaf balancers stay in service beside a sound one of 0.4.0

- **Found by:** A model tester, on 4c3acbc, by reading [the fix for a blocked control port](blocked_control_port_empties_ecmp.md).
- **How it showed:** Two balancers were upgraded and the third ran 0.4.0. UDP 6081 was blocked on the first, which left ECMP. Then it was blocked on the second: that one stayed, the first came back, and 16 of 30 connections without stamps hung. With the third upgraded, or with e0b2103 on the two, both left and all 30 were answered.
- **Cause:** 0.4.0 does not answer `Deaf`. `Peers::are_heard_and_no_help` sees one peer that is deaf and none that gets traffic, as it would if the third were down.
- **Fix:** A peer that was ready on an earlier release when it was last heard counts as help, so the deaf ones leave, as they did in 0.4.0.
- **Considered:** Staying only if every listed peer says that it is deaf. One of 48 is often down, and then all would leave again.
- **Cost:** If that peer is blocked too, or has died, all leave.
- **What is left:** A balancer that starts while it is deaf has never heard that peer, and stays.
- **Retired:** From 0.6.0 on, programs of 0.3.0 and 0.4.0 cannot run in the fleet, so this cannot happen. Its test was `tests/finds/balancer/test_deaf_pair_ignores_old_peer.py` at 63c55b6.
