"""B11, D4, K2. All three controllers boot from old disks, and the balancer was down for the changes since, so nothing
tells of a loss. The newest backup has those changes."""

from conftest import eventually
from operator_kit import CASES, Plane


def drain_and_lose_it(plane):
    """Returns the backend whose drain only the backup `newest` has."""
    plane.bootstrap()
    plane.start_balancers()
    address, *_ = backends = plane.backends(3)
    counter = plane.change("add", backends)["version"]["counter"]
    eventually(lambda: plane.counter_of_balancer() == counter)
    plane.hover("backup", plane.folder / "older")
    plane.stop("balancer0", 0, 1, 2)
    for node in range(3):
        plane.save_disk(node)
    plane.start(0, 1, 2)
    plane.wait_for_voters()
    plane.change("drain", [address])
    plane.hover("backup", plane.folder / "newest")
    plane.kill(0, 1, 2)
    for node in range(3):
        plane.change_disk(node, "old")
        plane.change_disk(node, "rebooted")
    plane.start_balancers()
    eventually(lambda: plane.counter_of_balancer() == counter)
    plane.start(0, 1, 2)
    plane.wait_for_voters()
    eventually(lambda: plane.read("/v1/status")["balancers"][0]["up"])
    return address


@CASES
def test_an_undrain_outlasts_the_restore_of_an_earlier_backup(tmp_path, trigger):
    """Trigger: the undrain is acknowledged before the restore. In the control it comes after."""
    with Plane(tmp_path) as plane:
        address = drain_and_lose_it(plane)
        if trigger:
            plane.hover("backend", "undrain", address)
        said = plane.hover("restore", tmp_path / "newest")
        if not trigger:
            plane.hover("backend", "undrain", address)
        assert plane.members()[address]["state"] == "active", f"BROKEN: it drains again after: {said}"


@CASES
def test_the_newest_backup_brings_back_a_drain(tmp_path, trigger):
    """Trigger: an older backup is restored first."""
    with Plane(tmp_path) as plane:
        address = drain_and_lose_it(plane)
        if trigger:
            plane.hover("restore", tmp_path / "older")
        said = plane.hover("restore", tmp_path / "newest")
        assert plane.members()[address]["state"] == "draining", f"BROKEN: the drain is lost after: {said}"
