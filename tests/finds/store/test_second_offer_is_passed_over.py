"""B7, B11. Two weights are lost with the store, and their gates return after a recovery that heard every balancer.
Trigger: a balancer goes down before they do. The first gate's weight comes back, and the second's must too."""

import time

from conftest import eventually
from control_kit import LabPlane, balancers_hold_the_newest, patiently
from operator_kit import CASES


@CASES
def test_each_returning_gate_brings_back_its_weight(lab, trigger):
    fleet = lab(balancers=2, backends=3)
    addresses = [fleet.address(f"backend:{index}") for index in range(2)]
    with LabPlane(fleet) as plane:
        eventually(lambda: balancers_hold_the_newest(plane))
        fleet.do("kill", "balancer:all")
        for index, address in enumerate(addresses):
            plane.change("weight", [address], weight=2)
            time.sleep(3)
            fleet.do("kill", f"gate:{index}")
        fleet.do("kill", "control:all")
        fleet.do("start", "balancer:all")
        time.sleep(3)
        fleet.do("start", "control:all", "disk=empty")
        eventually(lambda: plane.read("/v1/status")["version"]["epoch"] > 1, 60)
        eventually(lambda: balancers_hold_the_newest(plane))
        if trigger:
            fleet.do("kill", "balancer:1")
            time.sleep(4)
        for index, address in enumerate(addresses):
            fleet.do("start", f"gate:{index}")
            assert patiently(lambda: plane.members()[address]["weight"] == 2, 15), f"BROKEN: weight {index} is lost"
