"""K2, B11. `hover restore` exits 0 and leaves out acknowledged changes that only the backup has. The store guesses
where the two histories parted, and what it has changed since. Each test's trigger makes a guess wrong."""

from conftest import eventually
from operator_kit import CASES, Plane


def fall_back_to_the_balancer(plane):
    plane.lose_disks(0, 1, 2)
    plane.start_balancers()
    plane.start(0, 1, 2)
    plane.wait_for_voters()
    eventually(lambda: plane.read("/v1/status")["version"]["epoch"] == 2)


def leave_the_balancer_behind(plane):
    plane.bootstrap()
    plane.start_balancers()
    counter = plane.change("add", plane.backends(3))["version"]["counter"]
    eventually(lambda: plane.counter_of_balancer() == counter)
    plane.stop("balancer0")


@CASES
def test_a_restore_after_a_founding_and_a_power_cut_brings_the_backends_back(tmp_path, trigger):
    """The fleet is founded again with its balancer down, and takes two adds. Trigger: a power cut between them."""
    with Plane(tmp_path) as plane:
        plane.bootstrap()
        earlier = plane.backends(10)
        plane.change("add", earlier)
        plane.hover("backup", tmp_path / "backup")
        plane.lose_disks(0, 1, 2)
        plane.bootstrap()
        plane.change("add", plane.backends(1, first=20))
        if trigger:
            plane.kill(0, 1, 2)
            for node in range(3):
                plane.change_disk(node, "rebooted")
            plane.start(0, 1, 2)
            plane.wait_for_voters()
        plane.change("add", plane.backends(1, first=21))

        said = plane.hover("restore", tmp_path / "backup")
        lost = set(earlier) - set(plane.members())
        assert not lost, f"BROKEN: {len(lost)} of the backup's 10 backends are missing after: {said}"


@CASES
def test_the_newest_backup_wins_over_one_that_was_restored_before_it(tmp_path, trigger):
    """The set returns from a balancer that lags. Trigger: a backup from mid-deploy is restored before the newest."""
    with Plane(tmp_path) as plane:
        leave_the_balancer_behind(plane)
        address = plane.backends(1)[0]
        plane.change("drain", [address])
        plane.hover("backup", tmp_path / "older")
        plane.change("undrain", [address])
        plane.hover("backup", tmp_path / "newest")
        fall_back_to_the_balancer(plane)

        if trigger:
            plane.hover("restore", tmp_path / "older")
        said = plane.hover("restore", tmp_path / "newest")
        assert plane.members()[address]["state"] == "active", f"BROKEN: the undrain is lost after: {said}"


@CASES
def test_a_port_that_only_the_backup_has_comes_back(tmp_path, trigger):
    """The set returns from a balancer that lags. Trigger: another port is added before the restore."""
    with Plane(tmp_path) as plane:
        leave_the_balancer_behind(plane)
        plane.hover("settings", "--add-port", "443")
        plane.hover("backup", tmp_path / "backup")
        fall_back_to_the_balancer(plane)

        if trigger:
            plane.hover("settings", "--add-port", "8883")
        said = plane.hover("restore", tmp_path / "backup")
        ports = plane.read("/v1/settings")["settings"]["ports"]
        assert 443 in ports, f"BROKEN: the ports are {ports} after: {said}"
