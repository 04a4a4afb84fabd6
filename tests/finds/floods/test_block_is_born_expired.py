"""N32, A1, P1. All clocks are right. A client of the API retries a block at once while its controller restarts.
Trigger: the request arrives before the controller's first turn. It has read no clock by then, so the block's hour is
counted from 1970. The answer is 200 and the log shows it, but it is in no list and on no balancer. In the control the
client waits until the controller is ready."""

from plane_kit import CASES, fleet, within


@CASES
def test_an_acknowledged_block_is_in_force(tmp_path, trigger):
    with fleet(tmp_path) as plane:
        lost = []
        for restart in range(1, 81):
            prefix = f"203.0.113.{restart}"
            body = {"op": "block", "prefixes": [prefix], "for_s": 3600, "request_id": prefix}
            plane.stop(0)
            plane.start(0)
            assert trigger or within(20, plane.is_ready)
            assert within(20, lambda: plane.ask(0, "/v1/changes", body)[0] == 200, pause_s=0.001)
            assert within(20, plane.is_ready)
            if plane.read(f"/v1/blocks?prefix={prefix}", nodes=[1])["count"] == 0:
                lost.append(plane.read("/v1/log")["log"][-1]["settings"])
                break
        blocked = lambda: plane.gauge(plane.balancers[0], "hover_balancer_blocked_prefixes")  # noqa: E731
        assert within(3, lambda: blocked() == restart) and not lost, \
            f"BROKEN: {restart} blocks were acknowledged, and the balancer has {blocked():.0f}; logged but lost: {lost}"
