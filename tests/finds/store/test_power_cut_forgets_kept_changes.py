"""B11, P1, K2. All three disks are lost while the balancer is down, the fleet is founded again, and five adds are
acknowledged. Trigger: the controllers then lose power, and keep their disks. When the balancer returns, or the backup
is restored, the five are gone. Without the power cut they are kept on top of the old set."""

import time

import pytest
from conftest import eventually
from operator_kit import CASES, Plane


@CASES
@pytest.mark.parametrize("old_set", ["balancer", "backup"])
def test_changes_made_after_a_founding_outlast_a_power_cut(tmp_path, old_set, trigger):
    with Plane(tmp_path) as plane:
        plane.bootstrap()
        plane.start_balancers()
        earlier, later = plane.backends(10), plane.backends(5, first=20)
        for address in earlier:
            counter = plane.change("add", [address])["version"]["counter"]
        eventually(lambda: plane.counter_of_balancer() == counter)
        plane.hover("backup", tmp_path / "backup")
        time.sleep(1)
        plane.stop("balancer0")
        plane.lose_disks(0, 1, 2)
        plane.bootstrap()
        plane.change("add", later)

        if trigger:
            plane.kill(0, 1, 2)
            for node in range(3):
                plane.change_disk(node, "rebooted")
            plane.start(0, 1, 2)
            plane.wait_for_voters()
        assert set(later) <= set(plane.members())
        if old_set == "balancer":
            plane.start_balancers()
        else:
            plane.hover("restore", tmp_path / "backup")
        eventually(lambda: set(earlier) <= set(plane.members()))

        lost = set(later) - set(plane.members())
        assert not lost, f"BROKEN: {len(lost)} of 5 acknowledged adds are gone"
