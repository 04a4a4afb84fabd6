"""N32, P1. One controller of three has a clock that is two hours ahead, which the median of the clocks is meant to
outvote. It is restarted while clients block further addresses through the API. Trigger: they send to that controller.
A request that arrives before it has heard its peers is given its own time, and erases every block that has expired by
that clock, on all nodes and for good. In the control they send to it only once it is ready."""

import itertools

from plane_kit import CASES, fleet, within


@CASES
def test_blocks_outlast_the_restart_of_a_controller_with_a_fast_clock(tmp_path, trigger):
    with fleet(tmp_path, clocks={0: "+2h"}) as plane:
        plane.post({"op": "block", "prefixes": ["198.51.100.0/24"], "for_s": 3600}, nodes=[0])
        listed = lambda: plane.read("/v1/blocks?prefix=198.51.100.0/24", nodes=[1])["count"]  # noqa: E731
        numbers = itertools.count(1)

        def block_another():
            body = {"op": "block", "prefixes": [f"203.0.113.{next(numbers)}"], "for_s": 3600}
            assert within(20, lambda: plane.ask(0, "/v1/changes", body)[0] == 200, pause_s=0.001)

        restarts = 0
        while restarts < 8 and listed() == 1:
            restarts += 1
            plane.stop(0)
            plane.start(0)
            assert trigger or within(20, plane.is_ready)
            block_another()
            assert within(20, plane.is_ready)
        assert listed() == 1, f"BROKEN: a block of an hour was erased within a minute, at restart {restarts}"
