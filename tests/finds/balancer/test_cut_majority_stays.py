"""B5, C1. Two balancers of three are cut off from one backend of three, and from their peers, so they have no detour.
Under half of the balancers do better, so both stay in ECMP. That backend's phones that hash to them hang, though the
third could carry them. In the control only one is cut off, and it leaves."""

import time

from balancer_kit import TRIGGER, fates, own_fleet  # noqa: F401


@TRIGGER
def test_phones_are_served_while_most_balancers_lack_a_backend_and_a_detour(fleet, trigger):
    calls = fleet.mixed_calls(25)
    fleet.lab.do("partition", "balancer:0", "from=backend:0,balancer:1-2", "for_s=120")
    if trigger:
        fleet.lab.do("partition", "balancer:1", "from=backend:0,balancer:2", "for_s=120")
    time.sleep(5)
    seen = fates(calls, 15)
    assert seen == {"answered": 100}, f"BROKEN: 20 s into the cut ECMP holds {fleet.lab.ecmp()}, and calls are {seen}"
