"""Runs 0.3.0's controllers and balancer beside this build's, and then alone again, while the settings change.

    PYTHONPATH=tests/system python3 journal/experiments/mixed_controllers.py PATH_OF_OLD_HOVER
"""

import sys
import tempfile
import time
from pathlib import Path

import control_plane
from control_plane import ControlPlane, backend

OLD, NEW = Path(sys.argv[1]), control_plane.HOVER


def restart(plane: ControlPlane, program: Path, *nodes: int) -> None:
    control_plane.HOVER = program
    for node in nodes:
        plane.kill(node)
        plane.start(node)
        plane.wait_for_voters()


def check(plane: ControlPlane, stage: str) -> None:
    for node in range(3):
        version = plane.change("add", [backend(len(plane.members()))], nodes=[node])["version"]
        time.sleep(1)
        assert plane.read("/v1/status", [node])["balancers"][0]["version"] == version
    settings = [plane.read("/v1/status", [node]).get("settings") for node in range(3)]
    print(f"{stage}: the old balancer holds {version}; ports {[each and each['ports'] for each in settings]}")


with tempfile.TemporaryDirectory() as folder:
    control_plane.HOVER = OLD
    with ControlPlane(folder) as fleet:
        fleet.bootstrap()
        fleet.start_balancers()
        check(fleet, "all old")
        restart(fleet, NEW, 0)
        fleet.insist("/v1/changes", {"op": "settings", "add_ports": [8883]}, nodes=[0])
        fleet.change("drain", [backend(0)], nodes=[0], deadline_s=30)
        check(fleet, "one new")
        restart(fleet, OLD, 0)
        check(fleet, "rolled back")
        fleet.hover("backup", f"{folder}/backup")
        fleet.hover("restore", f"{folder}/backup")
        restart(fleet, NEW, 0, 1, 2)
        check(fleet, "all new, after an old controller's restore")
        fleet.kill(0, 1, 2)
        for lost in range(3):
            fleet.change_disk(lost, "empty")
        fleet.start(0, 1, 2)
        check(fleet, "every disk lost, and the set taken from the old balancer")
        print("the drain's own deadline:", fleet.members()[backend(0)]["deadline_s"])
