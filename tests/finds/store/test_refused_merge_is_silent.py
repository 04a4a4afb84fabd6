"""B11, K2. All disks are lost, the fleet is founded again, and two adds are acknowledged before the restore. Trigger:
the backup's 60 backends weigh 1,000 each, not 100, so the two lists together are too lopsided. The restore exits 0,
and the two are gone without a word or a drain. To refuse it would be right too."""

from conftest import eventually
from operator_kit import CASES, Plane, within


@CASES
def test_a_restore_that_cannot_keep_acknowledged_adds_does_not_succeed(tmp_path, trigger):
    with Plane(tmp_path) as plane:
        plane.bootstrap()
        for first in range(0, 60, 15):
            plane.change("add", plane.backends(15, first), weight=1000 if trigger else 100)
        plane.hover("backup", tmp_path / "backup")
        plane.lose_disks(0, 1, 2)
        plane.bootstrap()
        later = plane.backends(2, first=70)
        plane.change("add", later)

        restore = plane.cli("restore", tmp_path / "backup")
        assert trigger or restore.returncode == 0, restore.stderr
        lost = set(later) - set(plane.members())
        assert not lost, f"BROKEN: {len(lost)} of 2 acknowledged adds are gone after: {restore.stdout}"


@CASES
def test_a_returning_balancer_drops_no_acknowledged_adds(tmp_path, trigger):
    """The same with a balancer for the backup, so that there is no request to refuse."""
    with Plane(tmp_path) as plane:
        plane.bootstrap()
        plane.start_balancers()
        for first in range(0, 60, 15):
            answer = plane.change("add", plane.backends(15, first), weight=1000 if trigger else 100)
        eventually(lambda: plane.counter_of_balancer() == answer["version"]["counter"])
        plane.stop("balancer0")
        plane.lose_disks(0, 1, 2)
        plane.bootstrap()
        later = plane.backends(2, first=70)
        plane.change("add", later)

        plane.start_balancers()
        assert within(15, lambda: len(plane.members()) >= 60)
        lost = set(later) - set(plane.members())
        assert not lost, f"BROKEN: {len(lost)} of 2 acknowledged adds are gone"
