"""B7, B11, D4, K2, A9. All disks are lost, and the set returns from a balancer that has a removal and missed the
`undrain` that called it off. What is asked of that backend before the restore is then merged wrongly."""

from conftest import eventually
from operator_kit import CASES, Plane, within


def call_off_a_removal_and_lose_that(plane, deadline_s):
    plane.bootstrap()
    plane.start_balancers()
    address, *_ = backends = plane.backends(3)
    plane.change("add", backends)
    counter = plane.change("remove", [address], deadline_s=deadline_s)["version"]["counter"]
    eventually(lambda: plane.counter_of_balancer() == counter)
    plane.stop("balancer0")
    plane.change("undrain", [address])
    plane.hover("backup", plane.folder / "backup")
    plane.lose_disks(0, 1, 2)
    plane.start_balancers()
    plane.start(0, 1, 2)
    plane.wait_for_voters()
    eventually(lambda: plane.read("/v1/status")["version"]["epoch"] == 2)
    return address


@CASES
def test_a_drain_outlasts_the_end_of_an_old_removal(tmp_path, trigger):
    """Trigger: the controllers end the old removal between the drain and the restore."""
    with Plane(tmp_path) as plane:
        address = call_off_a_removal_and_lose_that(plane, 600)
        plane.change("drain", [address], deadline_s=1 if trigger else 600)
        if trigger:
            within(40, lambda: address not in plane.members())
        said = plane.hover("restore", tmp_path / "backup")
        assert plane.members().get(address, {}).get("state") != "active", f"BROKEN: the drain is lost after: {said}"


@CASES
def test_an_apply_with_no_states_undoes_no_undrain(tmp_path, trigger):
    """Trigger: the list is applied before the restore. In the control it is applied after."""
    with Plane(tmp_path) as plane:
        address = call_off_a_removal_and_lose_that(plane, 600)
        if trigger:
            plane.change("apply", plane.backends(3))
        said = plane.hover("restore", tmp_path / "backup")
        if not trigger:
            plane.change("apply", plane.backends(3))
        assert plane.members()[address]["state"] == "active", f"BROKEN: it still drains after: {said}"
