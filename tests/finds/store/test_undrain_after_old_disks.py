"""B11, D4. All three controllers boot from old disks, and the listed balancer is as old. They lack a drain, and an
`undrain` of that backend is acknowledged. The drain, which is earlier, still comes back."""

import signal

from conftest import eventually
from operator_kit import CASES, Plane, within


def start_balancer(plane, index):
    plane.launch(f"balancer{index}", "balancer", plane.balancers[index], "--threads", "1", "--interface", "none")


def reboot_controllers(plane, *disks):
    plane.kill(0, 1, 2)
    for node in range(3):
        for disk in (*disks, "rebooted"):
            plane.change_disk(node, disk)
    plane.start(0, 1, 2)
    plane.wait_for_voters()


def drain_and_lose_it(plane):
    """Returns the backend whose drain only the backup and the second balancer have. That one is down, and unlisted."""
    plane.balancers.append(f"{plane.network}.11")
    plane.bootstrap()
    plane.start_balancers()
    address, *_ = backends = plane.backends(3)
    counter = plane.change("add", backends)["version"]["counter"]
    eventually(lambda: plane.counter_of_balancer() == counter)
    plane.stop("balancer0", 0, 1, 2)
    for node in range(3):
        plane.save_disk(node)
    plane.start(0, 1, 2)
    plane.wait_for_voters()
    for one in plane.backends(3, first=3):
        plane.change("add", [one])
    newest = plane.change("drain", [address])["version"]["counter"]
    eventually(lambda: plane.counter_of_balancer(1) == newest)
    plane.hover("backup", plane.folder / "backup")
    plane.stop("balancer1")
    plane.signal(signal.SIGSTOP, 0, 1, 2)
    start_balancer(plane, 0)
    eventually(lambda: plane.counter_of_balancer() == counter)
    reboot_controllers(plane, "old")
    eventually(lambda: plane.read("/v1/status")["balancers"][0]["up"])
    return address


@CASES
def test_an_undrain_outlasts_a_balancers_return(tmp_path, trigger):
    """Trigger: the undrain is acknowledged before the second balancer returns. In the control it comes after."""
    with Plane(tmp_path) as plane:
        address = drain_and_lose_it(plane)
        if trigger:
            plane.change("undrain", [address])
        start_balancer(plane, 1)
        within(15, lambda: len(plane.members()) == 6)
        if not trigger:
            plane.change("undrain", [address])
        assert plane.members()[address]["state"] == "active", "BROKEN: an earlier drain has undone the undrain"


@CASES
def test_an_undrain_outlasts_a_power_cut_and_a_restore(tmp_path, trigger):
    """Trigger: the controllers reboot on their own disks before the restore, while the listed balancer is down."""
    with Plane(tmp_path) as plane:
        address = drain_and_lose_it(plane)
        plane.change("undrain", [address])
        plane.stop("balancer0")
        if trigger:
            reboot_controllers(plane)
        said = plane.hover("restore", tmp_path / "backup")
        assert plane.members()[address]["state"] == "active", f"BROKEN: it drains again after: {said}"


def test_an_undrain_outlasts_a_power_cut_and_then_a_balancers_return(tmp_path):
    """The second reboot hid the undrain's age from a merge by counters."""
    with Plane(tmp_path) as plane:
        address = drain_and_lose_it(plane)
        plane.change("undrain", [address])
        reboot_controllers(plane)
        eventually(lambda: plane.read("/v1/status")["balancers"][0]["up"])
        start_balancer(plane, 1)
        eventually(lambda: len(plane.members()) == 6)
        assert plane.members()[address]["state"] == "active", "BROKEN: an earlier drain has undone the undrain"
