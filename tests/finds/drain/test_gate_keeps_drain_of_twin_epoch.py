"""Every controller loses its disk, the store comes back from the balancer, and a backend is drained in that new epoch.
Then it happens again, and the balancer boots from a disk from before, so the next epoch has the same number and no
drain. Trigger: its counter passes the gate's before that is heard again. The set said active, and the gate went on
refusing phones. In the control the gate is still ahead, so its set is merged."""

import time

import pytest
from conftest import eventually
from control_kit import LabPlane, balancers_hold_the_newest, patiently


def is_accepting(fleet):
    """None while the gate is down."""
    lines = fleet.sh("backend:0", "curl -s http://$HOVER_ADDRESS:6083/metrics", check=False).splitlines()
    return next((line.endswith(" 1") for line in lines if line.startswith("hover_gate_accepting ")), None)


def recover_from_balancer(fleet):
    fleet.do("kill", "control:all")
    fleet.do("start", "balancer:0")
    fleet.do("start", "control:all", "disk=empty")


@pytest.mark.parametrize("trigger, restart", [(False, False), (True, False), (True, True)],
                         ids=["control", "trigger", "restarted-controllers"])
def test_a_gate_and_the_recovered_set_agree_on_its_drain(lab, trigger, restart):
    fleet = lab(balancers=1, backends=2)
    drained, other = (fleet.address(f"backend:{index}") for index in (0, 1))
    with LabPlane(fleet) as plane:
        eventually(lambda: balancers_hold_the_newest(plane))
        fleet.do("stop", "balancer:0")
        disk = fleet.dir / "disks/balancer:0"
        fleet.exec("balancer:0", "cp", "--archive", disk, f"{disk}.old")
        recover_from_balancer(fleet)
        plane.change("weight", [other], weight=2)
        fleet.hover("backend", "drain", drained, "--force")
        eventually(lambda: is_accepting(fleet) is False)
        lost = plane.read("/v1/status")["version"]

        fleet.do("stop", "gate:all")
        fleet.do("stop", "balancer:0")
        fleet.sh("balancer:0", f"rm -r {disk} && mv {disk}.old {disk}")
        recover_from_balancer(fleet)
        assert plane.members()[drained]["state"] == "active"
        for weight in range(3, 8) if trigger else ():
            plane.change("weight", [other], weight=weight)
        recovered = plane.read("/v1/status")["version"]
        assert recovered["epoch"] == lost["epoch"] and (recovered["counter"] > lost["counter"]) == trigger

        if restart:
            fleet.do("stop", "control:all")
            fleet.do("start", "control:all")
        fleet.do("start", "gate:all")
        eventually(lambda: is_accepting(fleet) is not None)
        time.sleep(3)
        agree = patiently(lambda: is_accepting(fleet) == (plane.members()[drained]["state"] == "active"), 10)
        assert agree, f"BROKEN: the set says {plane.members()[drained]['state']}; accepting is {is_accepting(fleet)}"
        assert plane.members()[drained]["state"] == "draining", "BROKEN: the drain is lost"
