"""After `hover upgrade finish`, the only disks that the controllers have are from before it. No other node would
follow them in format 1, so they must finish the upgrade again by themselves."""

import pytest

from conftest import eventually
from control_plane import HOVER, ControlPlane, backend
from releases import last_program


def balancer_is_abreast(plane):
    status = plane.read("/v1/status")
    return status["balancers"][0].get("version") == status["version"] and status["format"] == 2


@pytest.mark.parametrize("disks", [("old", "old", "old"), ("old", "empty", "empty")], ids="-".join)
def test_controllers_with_disks_from_before_the_finish_follow_the_fleet(tmp_path, disks):
    with ControlPlane(tmp_path / "fleet") as plane:
        plane.program = last_program(tmp_path)
        plane.bootstrap()
        plane.change("add", [backend(0)])
        plane.kill(0, 1, 2)
        for node in range(3):
            plane.save_disk(node)
        plane.program = HOVER
        plane.start(0, 1, 2)
        plane.start_balancers()
        plane.read("/v1/status")
        plane.hover("upgrade", "finish", "--force", "--backup", tmp_path / "backup")
        plane.change("add", [backend(1)])
        eventually(lambda: balancer_is_abreast(plane))

        plane.kill(0, 1, 2)
        for node, disk in enumerate(disks):
            plane.change_disk(node, disk)
        plane.start(0, 1, 2)
        plane.change("add", [backend(2)])
        eventually(lambda: balancer_is_abreast(plane))
        eventually(lambda: set(plane.members()) == {backend(0), backend(1), backend(2)})
