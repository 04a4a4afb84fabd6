"""B11, D4. The controllers and the one listed balancer lose their disks. The fleet is founded again, and its list of
backends is added as it was the first time. Trigger: a balancer that is not listed returns with the old set, in which
one of them drains. That drain, which is older than the add, is put back. In the control the add comes last."""

import time

from conftest import eventually
from operator_kit import CASES, Plane, within


@CASES
def test_an_add_after_a_founding_outlasts_the_old_set(tmp_path, trigger):
    with Plane(tmp_path) as plane:
        plane.balancers.append(f"{plane.network}.11")  # fleet.toml does not have it.
        plane.bootstrap()
        plane.start_balancers()
        address, *_ = backends = plane.backends(3)
        plane.change("add", backends)
        plane.change("add", plane.backends(1, first=3))
        counter = plane.change("drain", [address])["version"]["counter"]
        eventually(lambda: plane.counter_of_balancer(1) == counter)
        plane.stop("balancer1")
        plane.lose_disks(0, 1, 2, "balancer0")

        def start_balancer(index):
            flags = ["--threads", "1", "--interface", "none"]
            plane.launch(f"balancer{index}", "balancer", plane.balancers[index], *flags)

        start_balancer(0)
        plane.bootstrap()
        eventually(lambda: plane.counter_of_balancer(0) > 0)
        time.sleep(1)
        if trigger:
            plane.change("add", backends)
        start_balancer(1)
        within(15, lambda: len(plane.members()) == 4)
        if not trigger:
            plane.change("add", backends)
        assert plane.members()[address]["state"] == "active", "BROKEN: the old drain has undone an acknowledged add"
