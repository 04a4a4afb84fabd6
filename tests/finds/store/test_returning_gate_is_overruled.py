"""B7, B11. The controllers lose their disks, and the set returns from a balancer that missed a drain. The gate has it,
and nobody asks for anything. Trigger: the gate is down until the recovery is over. Its drain is then dropped.
In the control the gate stays up."""

import time

from conftest import eventually
from control_kit import LabPlane, balancers_hold_the_newest, patiently
from operator_kit import CASES


@CASES
def test_a_drain_survives_on_a_gate_that_returns(lab, trigger):
    fleet = lab(balancers=1, backends=2)
    drained = fleet.address("backend:0")
    with LabPlane(fleet) as plane:
        eventually(lambda: balancers_hold_the_newest(plane))
        fleet.do("kill", "balancer:0")
        eventually(lambda: not plane.change("drain", [drained], force=True)["unconfirmed"])
        fleet.do("kill", "control:all")
        if trigger:
            fleet.do("kill", "gate:0")
        fleet.do("start", "balancer:0")
        time.sleep(3)
        fleet.do("start", "control:all", "disk=empty")
        eventually(lambda: plane.read("/v1/status")["version"]["epoch"] > 1, 60)
        if trigger:
            fleet.do("start", "gate:0")
        assert patiently(lambda: plane.members()[drained]["state"] == "draining", 15), "BROKEN: the drain is lost"
