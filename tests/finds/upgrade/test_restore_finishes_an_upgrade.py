"""B12, N15, N16. The controllers are upgraded, and the balancer still runs 0.5.0. The controllers lose their disks, and
a backup in format 1 is restored before the balancer is back. That moves the fleet to format 2, with no check of any
release and no way back. The balancer then gets no change. In the control it is back before the restore.
A restore that is refused until the balancer is back passes, if it says so.
"""

from conftest import eventually
from control_plane import HOVER
from operator_kit import CASES, Plane, within
from releases import last_program


@CASES
def test_a_restore_in_the_middle_of_an_upgrade_leaves_the_format_alone(tmp_path, trigger):
    def start_old_balancer():
        plane.program = old
        plane.start_balancers()
        plane.program = HOVER
        eventually(lambda: plane.counter_of_balancer() > 0)

    with Plane(tmp_path) as plane:
        plane.program = old = last_program(tmp_path)
        plane.bootstrap()
        first, second = plane.backends(2)
        plane.change("add", [first])
        start_old_balancer()
        plane.restart_on(HOVER)
        plane.hover("backup", tmp_path / "backup")
        plane.stop("balancer0")
        plane.lose_disks(0, 1, 2)

        plane.start(0, 1, 2)
        if not trigger:
            start_old_balancer()
            plane.wait_for_voters()
        restores = lambda: plane.cli("restore", tmp_path / "backup").returncode == 0  # noqa: E731
        restored = within(8, restores)
        if trigger:
            assert restored or "start a balancer first" in plane.cli("restore", tmp_path / "backup").stderr
            start_old_balancer()
        assert restored or within(22, restores)
        counter = plane.change("add", [second])["version"]["counter"]
        has_it = within(5, lambda: plane.counter_of_balancer() >= counter)
        assert has_it, f"BROKEN: the balancer lacks a change after 5 s, in format {plane.read('/v1/status')['format']}"
