"""B11, D4, K2, A9. All disks are lost, and the set returns from a balancer that missed the last change. Before the
restore something else touches that backend, though nobody asks for the opposite. The restore then leaves the change
out, and exits 0."""

import pytest
from conftest import eventually
from operator_kit import CASES, Plane, within


def lose_the_last_change(plane, answer, op, address):
    """The balancer has the version of `answer`, and only the backup has `op`."""
    eventually(lambda: plane.counter_of_balancer() == answer["version"]["counter"])
    plane.stop("balancer0")
    plane.change(op, [address])
    plane.hover("backup", plane.folder / "backup")
    plane.lose_disks(0, 1, 2)
    plane.start_balancers()
    plane.start(0, 1, 2)
    plane.wait_for_voters()
    eventually(lambda: plane.read("/v1/status")["version"]["epoch"] == 2)


@CASES
@pytest.mark.parametrize("op", ["apply", "weight"])
def test_a_request_that_names_no_state_ends_no_drain(tmp_path, op, trigger):
    with Plane(tmp_path) as plane:
        plane.bootstrap()
        plane.start_balancers()
        address, *_ = backends = plane.backends(3)
        lose_the_last_change(plane, plane.change("apply", backends), "drain", address)

        def ask():
            plane.change("apply", backends) if op == "apply" else plane.change("weight", [address], weight=2)

        if trigger:
            ask()
        said = plane.hover("restore", tmp_path / "backup")
        if not trigger:
            ask()
        assert plane.members()[address]["state"] == "draining", f"BROKEN: the drain is lost after: {said}"


@CASES
def test_a_removal_that_was_called_off_stays_so(tmp_path, trigger):
    """Trigger: the controllers end the old removal before the restore."""
    with Plane(tmp_path) as plane:
        plane.bootstrap()
        plane.start_balancers()
        address, *_ = backends = plane.backends(3)
        plane.change("add", backends)
        removal = plane.change("remove", [address], deadline_s=10 if trigger else 600)
        lose_the_last_change(plane, removal, "undrain", address)
        if trigger:
            within(40, lambda: address not in plane.members())
        said = plane.hover("restore", tmp_path / "backup")
        assert plane.members().get(address, {}).get("state") == "active", f"BROKEN: it is gone after: {said}"
