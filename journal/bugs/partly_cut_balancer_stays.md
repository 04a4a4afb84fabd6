# A balancer that lacks a backend and a detour stays in ECMP

- **Found by:** The model that made the fix beside it, as that fix's limit.
- **How it showed:** 8 of 100 connections hung. With a peer in reach, none did.
- **Cause:** A balancer withdrew only when it had lost most gates, since withdrawing for less [emptied ECMP](yields_to_unrouted_peer.md).
- **Fix:** Now that balancers [say whether they get traffic](lost_balancer_yields_to_nobody.md), it leaves if half of the fleet do, and reach all its gates and more. See [When to withdraw](../when-to-withdraw.md).
- **Test:** `tests/finds/withdrawal/test_partly_cut_balancer_stays.py`, `tests/unit/balancer_withdrawal_test.cpp`, and `hover-sim --partition`.
- **Cost:** A balancer that has lost a gate asks each controller one more question a second.
