"""B6, C1, K2. A merge gives a backend another id while it has connections. Their stamps name the old one, and the
phones hang, though the backend is up and active."""

from conftest import eventually
from control_kit import LabPlane, balancers_hold_the_newest
from operator_kit import CASES, Fleet, Phones, served

PHONES = 90


def dial_when_serving(fleet, addresses):
    eventually(lambda: all(fleet.backend(address)["serving"] for address in addresses), 60)
    phones = Phones(fleet.lab)
    assert served(phones.dial(PHONES)) == PHONES
    return phones


def assert_all_are_answered(fleet, phones, addresses):
    eventually(lambda: all(fleet.backend(address)["serving"] for address in addresses), 60)
    answers = phones.ask()
    assert served(answers) == PHONES, f"BROKEN: the phones that were connected got {answers}"


@CASES
def test_a_backend_that_only_the_backup_has_keeps_its_phones(lab, tmp_path, trigger):
    """The set returns from a balancer that missed an add, while the new backend's gate is down. The restore comes
    first. Trigger: the balancer had also missed an `apply` that altered nothing, whose note took an id."""
    fleet = Fleet(lab, tmp_path, backends=2, spare_backends=1, balancers=2)
    *old, new = addresses = [fleet.lab.address(f"backend:{index}") for index in range(3)]
    with LabPlane(fleet.lab) as plane:
        eventually(lambda: balancers_hold_the_newest(plane))
        fleet.lab.do("stop", "balancer:0")
        eventually(lambda: not plane.read("/v1/status")["balancers"][0]["up"])
        if trigger:
            plane.change("apply", old)
        fleet.lab.do("start", "backend:2")
        plane.change("add", [new])
        phones = dial_when_serving(fleet, addresses)
        assert fleet.cli("backup", tmp_path / "backup").returncode == 0

        for node in "control:all", "balancer:1", "gate:2":
            fleet.lab.do("kill", node)
        fleet.lab.do("start", "balancer:0")
        fleet.lab.do("start", "control:all", "disk=empty")
        fleet.lab.do("start", "balancer:1", "disk=empty")
        eventually(lambda: balancers_hold_the_newest(plane), 60)
        assert fleet.cli("restore", tmp_path / "backup").returncode == 0
        fleet.lab.do("start", "gate:2")
        assert_all_are_answered(fleet, phones, addresses)


@CASES
def test_a_restore_after_a_founding_spares_the_new_phones(lab, tmp_path, trigger):
    """Every disk is lost. The fleet is founded again and serves phones, and then the backup is restored. Trigger: one
    backend is added ahead of the others, so their ids are not the backup's."""
    fleet = Fleet(lab, tmp_path, backends=3, balancers=1)
    addresses = [fleet.lab.address(f"backend:{index}") for index in range(3)]
    with LabPlane(fleet.lab) as plane:
        for weight in 2, 3, 2, 1:
            plane.change("weight", addresses, weight=weight)
        assert fleet.cli("backup", tmp_path / "backup").returncode == 0
        for nodes in "control:all", "balancer:all", "backend:all":
            fleet.lab.do("kill", nodes)
        for nodes in "balancer:all", "backend:all":
            fleet.lab.do("start", nodes, "disk=empty")
        for node in (f"control:{index}" for index in range(3)):
            fleet.lab.sh(node, f"rm -r {fleet.lab.dir}/disks/{node}/*")
            fleet.run(node, "controller", "--bootstrap")
        fleet.wait_for_controllers()

        plane.change("add", addresses[-1:] if trigger else addresses[:1])
        plane.change("add", addresses)
        phones = dial_when_serving(fleet, addresses)
        assert fleet.cli("restore", tmp_path / "backup").returncode == 0
        assert_all_are_answered(fleet, phones, addresses)
