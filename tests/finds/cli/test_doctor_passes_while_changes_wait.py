"""A15. Two controllers have a quorum, but their clocks differ by an hour, so they take no change. `hover doctor` found
no fault."""

from conftest import eventually
from recovery_kit import SkewedPlane


def test_doctor_says_why_changes_wait(tmp_path):
    with SkewedPlane(tmp_path) as plane:
        plane.years = 0, 0, -1 / 8760
        plane.start(1, 2, bootstrap=True)
        eventually(lambda: "clocks" in (plane.read("/v1/status", (1, 2))["changes_wait"] or ""))
        done = plane.cli("doctor", "--role", "operator")
        assert done.returncode == 1 and "clocks" in done.stdout, f"BROKEN: {done.stdout}"
        plane.start(0)
        eventually(lambda: plane.cli("doctor", "--role", "operator").returncode == 0)
