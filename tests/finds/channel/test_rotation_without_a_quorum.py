"""K4, B13, P6, K2. The keys are rotated as operations.md says while the controllers have no quorum, and every node
takes each step. Nobody signs the set with the new key, so after `retire` no node accepts the only signature there is.
A balancer that restarts has no set and stays out. One that runs on keeps fresh controllers from taking a backup.
The control rotates just before the quorum is lost.
"""

import time

import pytest
from conftest import eventually
from known import known_issue
from operator_kit import CASES, Fleet, Phones, Plane, served, within

STEPS = "add", "use", "retire"
PHONES = 20


@CASES
def test_a_balancer_that_restarts_after_a_rotation_forwards(lab, tmp_path, trigger):
    fleet = Fleet(lab, tmp_path, backends=2, balancers=1)
    phones = Phones(fleet.lab, patience_s=8)
    assert served(phones.dial(PHONES)) == PHONES
    fleet.lab.do("kill", "control:2")
    controllers = ["control:0"] if trigger else ["control:0", "control:1"]
    if trigger:
        fleet.lab.do("kill", "control:1")
    for step in STEPS:
        assert fleet.cli("keys", step).returncode == 0
        for node in *controllers, "balancer:0", "backend:0", "backend:1":
            fleet.reload(node)
        time.sleep(1)
    if not trigger:
        fleet.lab.do("kill", "control:1")
    assert served(phones.ask()) == PHONES

    fleet.lab.do("stop", "balancer:0")
    fleet.lab.do("start", "balancer:0")
    within(8, lambda: "hover_balancer_ready 1" in fleet.metrics("balancer:0"))
    answers = phones.ask()
    assert served(answers) == PHONES, f"BROKEN: after the balancer's restart, the open connections got {answers}"


@CASES
def test_a_backup_is_restored_after_a_rotation(tmp_path, trigger):
    def rotate():
        for step in STEPS:
            plane.hover("keys", step)
            plane.copy("keys/node.toml", "keys/signing.toml")
            plane.reload()

    with Plane(tmp_path) as plane:
        plane.bootstrap()
        plane.start_balancers()
        counter = plane.change("add", plane.backends(1))["version"]["counter"]
        eventually(lambda: plane.counter_of_balancer() == counter)
        if not trigger:
            rotate()
        plane.kill(1, 2)
        plane.change_disk(1, "rebooted")
        plane.start(1)
        assert within(10, lambda: plane.metrics(plane.addresses[1]))
        if trigger:
            rotate()

        # "Changes wait for a controller that you cannot replace"
        plane.hover("backup", tmp_path / "backup")
        plane.lose_disks(0, 1)
        plane.start(0, 1, bootstrap=True)
        is_restored = within(15, lambda: plane.cli("restore", tmp_path / "backup").returncode == 0)
        assert is_restored, "BROKEN: " + plane.cli("restore", tmp_path / "backup").stderr


@pytest.mark.parametrize("restarts_after", [
    "add", "retire", pytest.param("balancer", marks=known_issue("Lost stores"))])
def test_a_controller_that_has_restarted_meanwhile_signs_the_set_too(tmp_path, restarts_after):
    with Plane(tmp_path) as plane:
        plane.bootstrap()
        plane.start_balancers()
        counter = plane.change("add", plane.backends(1))["version"]["counter"]
        eventually(lambda: plane.counter_of_balancer() == counter)
        plane.kill(1, 2)
        for step in STEPS:
            plane.hover("keys", step)
            plane.copy("keys/node.toml", "keys/signing.toml")
            plane.reload()
            if step == restarts_after:
                plane.stop(0)
                plane.start(0)
                time.sleep(3)
        plane.stop("balancer0")
        if restarts_after == "balancer":
            plane.stop(0)
            plane.start(0)
        plane.start_balancers()
        assert within(5, lambda: plane.counter_of_balancer() == counter), "BROKEN: the restarted balancer has no set"
