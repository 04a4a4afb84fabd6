"""P7, K6. Two disks are lost, and all three controllers are started, as the manual says. Trigger: one or both of the
empty ones still run 0.4.0, and the one with the data has been upgraded. Each waits for the other, and no change is
taken."""

import subprocess

import pytest
from conftest import release_package
from control_kit import takes_a_change
from control_plane import HOVER
from operator_kit import CASES, Plane


@CASES
@pytest.mark.parametrize("upgraded", [2, 1])
def test_controllers_of_two_releases_recover_from_the_last_disk(tmp_path, upgraded, trigger):
    subprocess.run(["dpkg", "--extract", release_package("0.4.0"), tmp_path / "old"], check=True)
    old = tmp_path / "old/usr/bin/hover"
    programs = [old if trigger and node >= upgraded else HOVER for node in range(3)]
    with Plane(tmp_path / "plane") as plane:
        plane.program = old
        plane.bootstrap()
        plane.change("add", plane.backends(3))
        for node in range(3):
            plane.program = programs[node]
            plane.stop(node)
            plane.start(node)
            plane.wait_for_voters()

        plane.lose_disks(1, 2)
        for node in 1, 2:
            plane.program = programs[node]
            plane.start(node)

        assert takes_a_change(plane, 30), "BROKEN: all three run, yet no change was taken in 30 s"
        assert set(plane.backends(3)) <= set(plane.members())
        plane.wait_for_voters()
        assert all(set(plane.backends(3)) <= set(plane.members([node])) for node in range(3))
