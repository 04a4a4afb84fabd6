"""K1, K2. `hover backup FILE` "never replaces a later backup", and after a loss of disks `hover restore` "brings back
the log, and any change that only the backup has". Trigger: a scheduled backup runs between the recovery and the
restore. The recovered set has a later epoch, but must not be written over the only copy of both.
"""

from operator_kit import CASES, Plane, within


@CASES
def test_a_backup_after_a_loss_keeps_what_only_the_last_one_has(tmp_path, trigger):
    with Plane(tmp_path) as plane:
        plane.start_balancers()
        plane.bootstrap()
        counter = plane.change("add", plane.backends(2))["version"]["counter"]
        assert within(30, lambda: plane.counter_of_balancer() >= counter)
        plane.stop("balancer0")
        plane.change("add", plane.backends(1, first=2))
        logged = plane.log()
        plane.hover("backup", tmp_path / "backup")

        plane.lose_disks(0, 1, 2)
        plane.start_balancers()
        plane.start(0, 1, 2)
        plane.wait_for_voters()
        assert within(30, lambda: plane.read("/v1/status")["version"]["epoch"] > 1)
        saved = plane.cli("backup", tmp_path / "backup").stdout if trigger else ""

        assert within(30, lambda: plane.cli("restore", tmp_path / "backup").returncode == 0)
        members, log = sorted(plane.members()), plane.log()
        assert (members, log) == (plane.backends(3), logged), f"BROKEN: {saved}The set is {members}, and the log {log}"
        assert within(30, lambda: plane.cli("backup", tmp_path / "backup").returncode == 0)
