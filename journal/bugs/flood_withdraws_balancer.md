# A flood withdraws a starved balancer that still forwards

- **Found by:** A model tester.
- **How it showed:** Each balancer's process had 0.02 of a core, which is enough at rest. In a flood of 160,000 fakes a second the routers dropped balancers whose XDP programs forwarded as before.
- **Cause:** The process renews its pulse late, so BFD goes unanswered. [Four earlier causes](../starved-balancer.md#why-it-was-withdrawn) were mended at 0.03 of a core.
- **Fix:** A thread whose CPU time creeps on [counts as at work](../starved-balancer.md#slow-is-not-stuck).
- **Test:** `tests/finds/floods/test_flood_withdraws_balancer.py`. It also fails if the lab cannot send all its fakes, as in [a run on a busy machine](leads-balancer.md#the-four-tests-of-a-starved-fleet) that had no false withdrawal.
