"""B11, K2. Stamps are switched, a backup is taken, and they are switched back. Trigger: an epoch then opens, because
the disks are lost and the set returns from the balancer, or because of a first restore. The restore that follows
takes the backup's older switch for one that the store never had, and makes it again."""

import pytest
from conftest import eventually
from operator_kit import CASES, Plane


@CASES
@pytest.mark.parametrize("epoch_from", ["lost_disks", "first_restore"])
def test_an_old_backup_leaves_a_later_switch_of_stamps_alone(tmp_path, epoch_from, trigger):
    with Plane(tmp_path) as plane:
        plane.bootstrap()
        plane.start_balancers()
        plane.change("add", plane.backends(3))
        plane.hover("stamps", "off")
        plane.hover("stamps", "on")
        plane.hover("backup", tmp_path / "backup")
        counter = plane.insist("/v1/changes", {"op": "stamps", "enabled": False})["version"]["counter"]
        eventually(lambda: plane.counter_of_balancer() == counter)

        if trigger and epoch_from == "lost_disks":
            plane.lose_disks(0, 1, 2)
            plane.start(0, 1, 2)
            plane.wait_for_voters()
            eventually(lambda: plane.read("/v1/status")["version"]["epoch"] == 2)
        elif trigger:
            plane.hover("restore", tmp_path / "backup")
        assert plane.read("/v1/status")["stamps"] is False
        said = plane.hover("restore", tmp_path / "backup")

        assert plane.read("/v1/status")["stamps"] is False, f"BROKEN: stamps are on again after: {said}"
