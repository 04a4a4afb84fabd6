"""K1, K2. operations.md, for a controller that cannot be replaced: back up, move the others' state aside, start them
with `--bootstrap`, and restore. Trigger: the script is interrupted before the restore, and run again from its top. Its
`hover backup` then writes the empty store over the good file. No balancer is in reach, so nothing else has the set.
"""

from operator_kit import CASES, Plane, within


@CASES
def test_a_recovery_that_is_run_again_keeps_its_backup(tmp_path, trigger):
    with Plane(tmp_path) as plane:
        plane.bootstrap()
        plane.change("add", plane.backends(3))
        plane.kill(2)

        def back_up_and_found_again():
            saved = plane.cli("backup", tmp_path / "backup")
            plane.lose_disks(0, 1)
            plane.start(0, 1, bootstrap=True)
            plane.read("/v1/status", nodes=(0, 1))
            return saved

        plane.read("/v1/status", nodes=(0, 1))
        saved = back_up_and_found_again()
        assert saved.returncode == 0
        if trigger:
            saved = back_up_and_found_again()

        assert within(30, lambda: plane.cli("restore", tmp_path / "backup").returncode == 0)
        members = sorted(plane.members(nodes=(0, 1)))
        assert members == plane.backends(3), f"BROKEN: the set is {members}. The last backup said: {saved.stdout}"
