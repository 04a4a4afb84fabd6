"""B6, C1, K2. Every disk is lost. The fleet is founded again, gives its backends other ids and serves phones, and then
the backup is restored. Trigger: a listed balancer is down. The backends must keep their ids, or their phones hang."""

import pytest
from conftest import eventually
from control_kit import LabPlane
from operator_kit import Fleet, Phones, served

PHONES = 90


@pytest.mark.parametrize("trigger, unseen", [(False, False), (True, False), (True, True)],
                         ids=["control", "trigger", "gates-not-seen-to-accept"])
def test_a_restore_spares_phones_while_a_balancer_is_down(lab, tmp_path, trigger, unseen):
    fleet = Fleet(lab, tmp_path, backends=3, balancers=2)
    addresses = [fleet.lab.address(f"backend:{index}") for index in range(3)]

    def all_serve():
        return all(fleet.backend(address)["serving"] for address in addresses)

    with LabPlane(fleet.lab) as plane:
        for weight in 2, 3, 2, 1:
            plane.change("weight", addresses, weight=weight)
        assert fleet.cli("backup", tmp_path / "backup").returncode == 0
        for nodes in "control:all", "balancer:all", "backend:all":
            fleet.lab.do("kill", nodes)
        for nodes in "balancer:0" if trigger else "balancer:all", "backend:all":
            fleet.lab.do("start", nodes, "disk=empty")
        controllers = []
        for node in (f"control:{index}" for index in range(3)):
            fleet.lab.sh(node, f"rm -r {fleet.lab.dir}/disks/{node}/*")
            controllers.append(fleet.run(node, "controller", "--bootstrap"))
        fleet.wait_for_controllers()

        plane.change("add", addresses[-1:])
        plane.change("add", addresses)
        eventually(all_serve, 60)
        phones = Phones(fleet.lab)
        assert served(phones.dial(PHONES)) == PHONES
        if unseen:
            plane.change("drain", addresses[1:])
            del addresses[1:]
            for process in controllers:
                fleet.end(process)
                fleet.run(process.node, "controller")
            fleet.wait_for_controllers()
        assert fleet.cli("restore", tmp_path / "backup").returncode == 0
        eventually(all_serve, 60)
        answers = phones.ask()
        assert served(answers) == PHONES, f"BROKEN: the phones that were connected got {answers}"
