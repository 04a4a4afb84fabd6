"""B11, P7, K6. Two of three controllers have been upgraded from 0.4.0. All three crash, and two lose their disks.
Trigger: the last disk is that of the controller on 0.4.0. The fleet recovers, and then loses adds that it acknowledges
with all three running. In the control the last disk is an upgraded controller's."""

import subprocess
import time

from conftest import release_package
from control_kit import add_each, heads, missing, write_for
from control_plane import HOVER
from known import known_issue
from operator_kit import CASES, Plane

pytestmark = known_issue("Commands and upgrades")


@CASES
def test_adds_last_after_a_recovery_from_the_disk_of_0_4_0(tmp_path, trigger):
    subprocess.run(["dpkg", "--extract", release_package("0.4.0"), tmp_path / "old"], check=True)
    old = tmp_path / "old/usr/bin/hover"
    programs = [old, HOVER, HOVER] if trigger else [HOVER, HOVER, old]
    with Plane(tmp_path / "plane") as plane:
        plane.program = old
        plane.bootstrap()
        for node in range(3):
            plane.program = programs[node]
            plane.stop(node)
            plane.start(node)
            plane.wait_for_voters()
        added = add_each(plane, 2000, 3)
        time.sleep(1.5)

        plane.lose_disks(1, 2)
        plane.kill(0)
        for node in range(3):
            plane.program = programs[node]
            plane.start(node)
        plane.wait_for_voters()

        added += write_for(plane, 3)
        ends = heads(plane)
        lost = missing(plane, added)
        assert lost == 0, f"BROKEN: {lost} of {len(added)} acknowledged adds are gone; etcd's ends: {ends}"
