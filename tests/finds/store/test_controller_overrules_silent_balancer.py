"""B11, P7. Two disks are lost, the last one lags, and the balancer with the newest set is down while another runs. The
operator changes nothing until every balancer is up, as the manual says. But the controllers make a change of their own,
which opens the epoch, and the newest set is overruled. Triggers: the old set has a removal under way, which they
finish; or a step of a rotation was taken while the last controller was down, so it asks for a new signature."""

import time

import pytest
from conftest import eventually
from operator_kit import CASES, Plane, within


def start_balancer(plane, index):
    plane.launch(f"balancer{index}", "balancer", plane.balancers[index], "--threads", "1", "--interface", "none")


@CASES
@pytest.mark.parametrize("chore", ["rekey", "finish"])
def test_only_an_operators_change_overrules_a_silent_balancer(tmp_path, chore, trigger):
    with Plane(tmp_path, balancers=2) as plane:
        plane.bootstrap()
        plane.start_balancers()
        counter = plane.change("add", plane.backends(4))["version"]["counter"]
        if trigger and chore == "finish":
            counter = plane.change("remove", plane.backends(1), deadline_s=1)["version"]["counter"]
        eventually(lambda: plane.counter_of_balancer(0) == counter)
        time.sleep(1)
        plane.stop(0, "balancer0")
        if trigger and chore == "rekey":
            plane.hover("keys", "add")
            plane.copy("keys/node.toml", "keys/signing.toml")
            plane.reload()
        later = plane.backends(10, first=10)
        counter = plane.change("add", later, nodes=(1, 2))["version"]["counter"]
        eventually(lambda: plane.counter_of_balancer(1) >= counter)
        time.sleep(1)

        plane.kill("balancer1")
        plane.lose_disks(1, 2)
        start_balancer(plane, 0)
        plane.start(0, 1, 2)
        plane.wait_for_voters()
        within(25 if chore == "finish" else 5, lambda: plane.read("/v1/status")["version"]["epoch"] > 1)
        start_balancer(plane, 1)

        within(10, lambda: set(later) <= set(plane.members()))
        lost = set(later) - set(plane.members())
        log = [(entry["who"], entry["op"]) for entry in plane.read("/v1/log")["log"]]
        assert not lost, f"BROKEN: {len(lost)} of 10 acknowledged adds are gone, though no operator acted: {log}"
