"""B11, P7, K6. Two of three controllers have been upgraded from 0.4.0. All three crash, and two lose their disks.
Trigger: the last disk is that of the controller on 0.4.0. The fleet recovered, and then lost adds that it acknowledged
with all three running. In the control the last disk is an upgraded controller's."""

import subprocess
import time
from contextlib import contextmanager

from conftest import release_package
from control_kit import add_each, heads, missing, write_for
from control_plane import HOVER, wait_for_more, writing
from operator_kit import CASES, Plane


@contextmanager
def two_disks_lost(tmp_path, release, last_is_old):
    """Gives the plane, with its controllers just started again, and the adds from before."""
    subprocess.run(["dpkg", "--extract", release_package(release), tmp_path / "old"], check=True)
    old = tmp_path / "old/usr/bin/hover"
    programs = [old, HOVER, HOVER] if last_is_old else [HOVER, HOVER, old]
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
        yield plane, added


def assert_all_last(plane, added):
    ends = heads(plane)
    lost = missing(plane, added)
    assert lost == 0, f"BROKEN: {lost} of {len(added)} acknowledged adds are gone; etcd's ends: {ends}"


@CASES
def test_adds_last_after_a_recovery_from_the_disk_of_0_4_0(tmp_path, trigger):
    with two_disks_lost(tmp_path, "0.4.0", trigger) as (plane, added):
        plane.wait_for_voters()
        added += write_for(plane, 3)
        assert_all_last(plane, added)


def test_adds_last_that_0_3_0_takes_while_the_others_join(tmp_path):
    with two_disks_lost(tmp_path, "0.3.0", True) as (plane, added):
        with writing(plane) as acknowledged:
            plane.wait_for_voters()
            wait_for_more(acknowledged)
        assert_all_last(plane, added + acknowledged)
