"""B5, B13, C1. The only balancer that the router reaches has lost two backends of three. It leaves its phones to peers
that are ready, though no router sends to them, so the third backend's phones hang too. In the control those peers
cannot tell a controller that they are ready."""

import time

from balancer_kit import TRIGGER, fates, own_fleet  # noqa: F401


@TRIGGER
def test_the_only_routed_balancer_stays_though_it_has_lost_most_backends(fleet, trigger):
    calls = [call for call in fleet.calls(60) if call.backend == "backend:2"]
    others = "router,balancer:0" + ("" if trigger else ",control:0-2")
    fleet.lab.do("partition", "balancer:1-2", f"from={others}", "for_s=120")
    fleet.lab.do("partition", "balancer:0", "from=backend:0-1", "for_s=120")
    time.sleep(7)
    seen = fates(calls, 12)
    assert seen == {"answered": len(calls)}, f"BROKEN: the connections of the backend that it reaches are {seen}"
