"""N33, N17, K2. The controllers boot from disks that predate a block, while the balancer that has it is paused. The
operator lifts one blocked prefix, and gives another an expiry of 2 s. Both commands succeed. Trigger: the balancer
returns only then. Its older blocks win, and both prefixes are blocked for a day. A backup does the same. In the control
the copy returns before the commands. All clocks are right."""

import signal
import time

import pytest
from plane_kit import CASES, fleet, within


@CASES
@pytest.mark.parametrize("source", ["balancer", "backup"])
def test_a_lifted_block_stays_lifted(tmp_path, source, trigger):
    with fleet(tmp_path, start_balancers=source == "balancer") as plane:
        plane.must("backend", "add", *plane.backends(1))
        plane.stop(0, 1, 2)
        for node in plane.nodes:
            plane.save_disk(node)
        plane.start(0, 1, 2)
        assert within(30, plane.is_ready)
        plane.must("block", "add", "198.51.100.0/24", "203.0.113.0/24", "--for-s", 86400)
        plane.must("backend", "weight", *plane.backends(1), 7)
        plane.must("backup", tmp_path / "backup")
        if source == "balancer":
            assert within(5, lambda: plane.gauge(plane.balancers[0], "hover_balancer_blocked_prefixes") == 2)
            plane.signal(signal.SIGSTOP, "balancer0")
        plane.power_off(0, 1, 2)
        for node in plane.nodes:
            plane.change_disk(node, "old")
        plane.start(0, 1, 2)
        assert within(30, plane.is_ready)

        def bring_back():
            if source == "balancer":
                plane.signal(signal.SIGCONT, "balancer0")
            else:
                plane.must("restore", tmp_path / "backup")
            assert within(10, lambda: plane.members()[plane.backends(1)[0]]["weight"] == 7), "the copy was not joined"

        if not trigger:
            bring_back()
        plane.must("block", "remove", "198.51.100.0/24")
        plane.must("block", "add", "203.0.113.0/24", "--for-s", 2)
        if trigger:
            bring_back()
        time.sleep(5)
        blocks = plane.read("/v1/blocks")["prefixes"]
        assert blocks == [], f"BROKEN: older blocks overruled the acknowledged requests that lifted them: {blocks}"
