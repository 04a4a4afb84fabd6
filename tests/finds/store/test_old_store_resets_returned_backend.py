"""B6, C1. A backend is removed, is added again and takes phones. Its balancer is cut off from the controllers, which
restart. Their disks are from before the backend came back. No controller polls its gate, which therefore asks
whether it has left. The old store said yes, and the gate reset every phone, though it held the later change itself."""

import time

from conftest import eventually
from control_kit import LabPlane, balancers_hold_the_newest, patiently
from operator_kit import Fleet, Phones, served

PHONES = 20
GATE_ASKS_AFTER_S = 10


def test_a_gate_that_holds_its_own_return_keeps_its_phones(lab, tmp_path):
    fleet = Fleet(lab, tmp_path, backends=1, balancers=1).lab
    address, controllers = fleet.address("backend:0"), [f"control:{index}" for index in range(3)]
    with LabPlane(fleet) as plane:
        plane.change("remove", [address], force=True)
        for index, node in enumerate(controllers):
            assert not plane.members([index])
            fleet.sh(node, f"cd {fleet.dir}/disks/{node} && cp copy earlier")
        plane.change("add", [address])
        eventually(lambda: plane.members()[address]["serving"] and balancers_hold_the_newest(plane), 30)
        phones = Phones(fleet)
        assert served(phones.dial(PHONES)) == PHONES

        fleet.do("partition", "balancer:0", "from=control:0-2", "for_s=120")
        fleet.do("kill", "control:all")
        for node in controllers:
            fleet.sh("balancer:0", f"cd {fleet.dir}/disks/{node} && mv earlier copy")
        fleet.do("start", "control:all")
        for _ in range(2):  # The store passes the number of the gate's version.
            plane.insist("/v1/changes", {"op": "stamps", "enabled": True})
        is_back = patiently(lambda: address in plane.members(), 5 * GATE_ASKS_AFTER_S)
        time.sleep(1)
        answers = phones.ask()
        assert served(answers) == PHONES, f"BROKEN: the phones got {answers}"
        assert is_back, "BROKEN: the backend's return is lost"
