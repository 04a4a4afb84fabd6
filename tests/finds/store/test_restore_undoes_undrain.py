"""D4, B11, K2. A backup is taken in mid-deploy, while a backend drains and the balancer is down. All disks are lost,
and the set returns from that balancer, where the backend is still active. Trigger: the deploy's `undrain` is
acknowledged before `hover restore`, which then drains the backend again. In the control it comes after."""

from conftest import eventually
from operator_kit import CASES, Plane


@CASES
def test_an_undrain_outlasts_the_restore_of_an_earlier_backup(tmp_path, trigger):
    with Plane(tmp_path) as plane:
        plane.bootstrap()
        plane.start_balancers()
        address, *_ = backends = plane.backends(3)
        counter = plane.change("add", backends)["version"]["counter"]
        eventually(lambda: plane.counter_of_balancer() == counter)
        plane.stop("balancer0")
        plane.change("drain", [address])
        plane.hover("backup", tmp_path / "backup")
        plane.lose_disks(0, 1, 2)
        plane.start_balancers()
        plane.start(0, 1, 2)
        plane.wait_for_voters()
        eventually(lambda: plane.read("/v1/status")["version"]["epoch"] == 2)

        if trigger:
            plane.hover("backend", "undrain", address)
        said = plane.hover("restore", tmp_path / "backup")
        if not trigger:
            plane.hover("backend", "undrain", address)
        assert plane.members()[address]["state"] == "active", f"BROKEN: it drains again after: {said}"
