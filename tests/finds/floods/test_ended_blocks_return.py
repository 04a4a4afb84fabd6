"""N32. One controller of three has a clock that is years behind, and another is down. Trigger: the two that are left
are restarted, so neither has read the third clock. They give the balancers the earlier of their two times, by which
every block that has ended is in force again. In the control they are not restarted."""

import time

from plane_kit import CASES, fleet, within


@CASES
def test_a_block_that_has_ended_stays_lifted(tmp_path, trigger):
    with fleet(tmp_path, clocks={2: "-10y"}) as plane:
        blocked = lambda: plane.gauge(plane.balancers[0], "hover_balancer_blocked_prefixes")  # noqa: E731
        plane.post({"op": "block", "prefixes": ["198.51.100.0/24", "198.18.0.0/24"], "for_s": 2})
        assert within(5, lambda: blocked() == 2) and within(10, lambda: blocked() == 0)
        plane.post({"op": "block", "prefixes": ["203.0.113.1"], "for_s": 3600})
        assert within(5, lambda: blocked() == 1)

        plane.stop(0)
        for node in (1, 2) if trigger else ():
            plane.stop(node)
            plane.start(node)
            assert within(20, lambda: plane.is_ready(1, 2))
        time.sleep(3)
        assert blocked() == 1, "BROKEN: the balancer drops the packets of prefixes whose block had ended"
