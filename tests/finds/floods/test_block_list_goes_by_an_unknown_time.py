"""N32. One controller's clock is a day behind, and another controller is down. Trigger: the one with the right
clock is restarted, so it has not read the third clock. It tells the balancers no time, but answers `hover block list`
by the earlier clock, and not as stale. In the control it is not restarted."""

import json

from plane_kit import CASES, fleet, within


@CASES
def test_the_list_shows_the_blocks_that_are_in_force(tmp_path, trigger):
    with fleet(tmp_path, clocks={1: "-1d"}) as plane:
        blocked = lambda: plane.gauge(plane.balancers[0], "hover_balancer_blocked_prefixes")  # noqa: E731
        plane.must("block", "add", "198.51.100.0/24", "--for-s", 2)
        assert within(5, lambda: blocked() == 1) and within(10, lambda: blocked() == 0)

        plane.stop(2)
        if trigger:
            plane.stop(0)
            plane.start(0)
        assert within(20, lambda: plane.is_ready(0, 1))
        listing = json.loads(plane.must("block", "list", "--json"))
        assert blocked() == 0
        assert listing["stale"] or not listing["prefixes"], f"BROKEN: a block that has ended is listed: {listing}"
