"""B11, D4, K2. The controllers and the balancer lose their disks. The fleet is founded again, and its backends are
added. Trigger: the controllers reboot on their own disks while the balancer is down. The old fleet's backup is then
restored, and its drain, which is older than the add, is put back. In the control they do not reboot."""

import time

import pytest
from conftest import eventually
from operator_kit import CASES, Plane


@CASES
@pytest.mark.parametrize("change_between", [False, True], ids=["restore-first", "change-first"])
def test_an_add_after_a_founding_outlasts_a_power_cut_and_a_restore(tmp_path, change_between, trigger):
    with Plane(tmp_path) as plane:
        plane.bootstrap()
        plane.start_balancers()
        address, other, _ = backends = plane.backends(3)
        for one in plane.backends(4):
            plane.change("add", [one])
        plane.change("drain", [address])
        plane.hover("backup", tmp_path / "backup")
        plane.lose_disks(0, 1, 2, "balancer0")

        plane.start_balancers()
        plane.bootstrap()
        eventually(lambda: plane.counter_of_balancer() > 0)
        time.sleep(1)
        plane.change("add", backends)
        plane.stop("balancer0")
        if trigger:
            plane.kill(0, 1, 2)
            for node in range(3):
                plane.change_disk(node, "rebooted")
            plane.start(0, 1, 2)
            plane.wait_for_voters()
        if change_between:
            plane.change("weight", [other], weight=2)
        said = plane.hover("restore", tmp_path / "backup")
        assert plane.members()[address]["state"] == "active", f"BROKEN: an older drain has undone the add: {said}"
