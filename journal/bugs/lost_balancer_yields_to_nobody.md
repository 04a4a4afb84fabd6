# A balancer yields to peers that no router sends to

- **Found by:** The model that made the fix beside it, as that fix's limit.
- **How it showed:** The only routed balancer lost two backends of three and withdrew, and 18 of 18 phones of the third hung. 0.4.0 never yields, so this came with [the fix](useless_balancer_stays.md) for a commoner fault.
- **Cause:** A peer that is ready was taken to get traffic.
- **Fix:** Each balancer says in `Fitness` whether it has a session with a router, or has had packets in the last 2 s. One that has neither counts for nothing, with peers or controllers. Packets are no sign while it relays polls, since a peer's detours look the same.
- **Test:** `tests/finds/withdrawal/test_lost_balancer_yields_to_nobody.py`.
- **Cost:** One more message to each controller a second, and to 16 peers a greeting.
