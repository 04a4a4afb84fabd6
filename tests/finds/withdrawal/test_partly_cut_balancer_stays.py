"""B5, C1. One balancer of three is cut off from one backend of three, and from its peers, so it has no detour. It stays
in ECMP, and that backend's phones that hash to it hang, though the other two could carry them. In the control it can
reach its peers."""

import time

from balancer_kit import TRIGGER, fates, own_fleet  # noqa: F401


@TRIGGER
def test_phones_are_served_while_one_balancer_lacks_a_backend_and_a_detour(fleet, trigger):
    calls = fleet.mixed_calls(25)
    fleet.lab.do("partition", "balancer:0", "from=backend:0" + (",balancer:1-2" if trigger else ""), "for_s=120")
    time.sleep(5)
    seen = fates(calls, 12)
    assert seen == {"answered": 100}, f"BROKEN: 17 s into the cut 100 connections are {seen}"
