"""B11, K2. A restore must bring back what only the backup has, and undo nothing that was asked for later. The store
used to tell the two apart by its log, so each trigger takes the log away, or asks in a way that the log did not show.
"""

import pytest
from conftest import eventually
from control_plane import HOVER
from operator_kit import CASES, Plane, within
from releases import GOLDEN, become_fleet, last_program, upgrade_from_store


def settings(plane):
    return plane.read("/v1/settings")["settings"]


def ask(plane, **body):
    return plane.insist("/v1/changes", body)


def save_on_balancer(plane):
    """Stops it once it holds the newest set, which it writes as it goes."""
    counter = plane.read("/v1/status")["version"]["counter"]
    eventually(lambda: plane.counter_of_balancer() >= counter)
    plane.stop("balancer0")


def fall_back_to_the_balancer(plane, epoch):
    plane.lose_disks(0, 1, 2)
    plane.start_balancers()
    plane.start(0, 1, 2)
    plane.wait_for_voters()
    eventually(lambda: plane.read("/v1/status")["version"]["epoch"] >= epoch, 60)


def leave_the_balancer_behind(plane):
    plane.bootstrap()
    plane.start_balancers()
    plane.change("add", plane.backends(3))
    save_on_balancer(plane)


@CASES
def test_an_old_backup_undoes_nothing_after_two_losses(tmp_path, trigger):
    with Plane(tmp_path) as plane:
        leave_the_balancer_behind(plane)
        address, other, _ = plane.backends(3)
        for weight in range(2, 9):
            plane.change("weight", [address, other], weight=weight)
        ask(plane, op="settings", mtu=1450)
        plane.hover("backup", tmp_path / "backup")
        fall_back_to_the_balancer(plane, 2)
        plane.change("weight", [address], weight=20)
        ask(plane, op="settings", mtu=1480)
        if trigger:
            save_on_balancer(plane)
            fall_back_to_the_balancer(plane, 3)

        plane.hover("restore", tmp_path / "backup")
        found = plane.members()[address]["weight"], plane.members()[other]["weight"], settings(plane)["mtu"]
        assert found == (20, 8, 1480), f"BROKEN: the two weights and the MTU are {found}"


@CASES
def test_a_restore_brings_back_nothing_that_a_request_found_gone(tmp_path, trigger):
    """In the control those requests come after the restore."""
    with Plane(tmp_path) as plane:
        leave_the_balancer_behind(plane)
        plane.change("add", plane.backends(1, first=3))
        ask(plane, op="settings", add_ports=[8883], mtu=1450)
        plane.hover("backup", tmp_path / "backup")
        fall_back_to_the_balancer(plane, 2)

        if not trigger:
            plane.hover("restore", tmp_path / "backup")
        plane.change("apply", plane.backends(3))
        ask(plane, op="settings", remove_ports=[8883], mtu=1500, drain_deadline_s=900)
        if trigger:
            plane.hover("restore", tmp_path / "backup")
        active = sorted(address for address, one in plane.members().items() if one["state"] == "active")
        found = active, settings(plane)["ports"], settings(plane)["mtu"]
        assert found == (plane.backends(3), [5222], 1500), f"BROKEN: the backends, ports and MTU are {found}"


def lose_settings_and_change_one(plane, backup):
    leave_the_balancer_behind(plane)
    ask(plane, op="settings", add_ports=[8883], mtu=1450)
    ask(plane, op="settings", drain_deadline_s=700)
    ask(plane, op="stamps", enabled=False)
    plane.hover("backup", backup)
    fall_back_to_the_balancer(plane, 2)
    ask(plane, op="settings", drain_deadline_s=900)


@pytest.mark.parametrize("release", ["0.4.0", "0.5.0", None])
def test_a_restore_after_a_recovery_under_any_release_keeps_the_settings_of_both(tmp_path, release):
    """The golden files are what `lose_settings_and_change_one` left under that release."""
    with Plane(tmp_path / "plane") as plane:
        backup = GOLDEN / release / "recovered/backup.json" if release else tmp_path / "backup"
        if release:
            become_fleet(plane, f"{release}/recovered")
            plane.copy("keys/node.toml")
            upgrade_from_store(plane, f"{release}/recovered")
            plane.start_balancers()
            plane.wait_for_voters()
        else:
            lose_settings_and_change_one(plane, backup)

        plane.hover("restore", backup)
        now = settings(plane)
        found = now["ports"], now["mtu"], now["drain_deadline_s"], plane.read("/v1/status")["stamps"]
        assert found == ([5222, 8883], 1450, 900, False), f"BROKEN: the ports, MTU, deadline and stamps are {found}"


@pytest.mark.parametrize("balancer", ["restarted", "silent"])
@pytest.mark.slow
def test_a_recovery_takes_the_newer_set_of_a_balancer_on_the_last_release(tmp_path, balancer):
    """Not a find: a check. The last disk lags, and the balancer starts with the controllers or after them."""
    old = last_program(tmp_path)

    def start_balancer():
        plane.program = old
        plane.start_balancers()
        plane.program = HOVER

    with Plane(tmp_path / "plane") as plane:
        plane.program = old
        plane.bootstrap()
        plane.restart_on(HOVER)
        start_balancer()
        plane.change("add", plane.backends(3))
        plane.stop(0)
        plane.change("add", plane.backends(3, first=3), nodes=(1, 2))
        plane.insist("/v1/changes", {"op": "settings", "add_ports": [8883]}, (1, 2))
        save_on_balancer(plane)
        plane.lose_disks(1, 2)
        if balancer == "restarted":
            start_balancer()
        plane.start(0, 1, 2)
        plane.wait_for_voters()
        if balancer == "silent":
            plane.read("/v1/log")
            start_balancer()

        assert within(30, lambda: len(plane.members()) == 6), "BROKEN: the balancer's set was not taken"
        assert settings(plane)["ports"] == [5222, 8883]
