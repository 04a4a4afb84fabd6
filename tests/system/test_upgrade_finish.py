"""`hover upgrade finish`, on controllers and a balancer that the last release set up."""

import os
import subprocess
import time

import pytest

from conftest import eventually
from control_plane import HOVER, ControlPlane, backend, wait_for_more, writing
from releases import last_program

pytestmark = pytest.mark.slow  # They need the last release, which takes minutes to build.


@pytest.fixture
def plane(tmp_path):
    """Its controllers are upgraded, and its balancer is not."""
    with ControlPlane(tmp_path) as fleet:
        fleet.program = last_program(tmp_path)
        fleet.bootstrap()
        fleet.start_balancers()
        fleet.change("add", [backend(5000)], weight=3)
        fleet.kill(0, 1, 2)
        fleet.program = HOVER
        fleet.start(0, 1, 2)
        eventually(lambda: all(fleet.read("/v1/status", [node])["balancers"][0]["release"] for node in range(3)))
        yield fleet


def start_finish(plane, *flags):
    return subprocess.Popen([HOVER, "upgrade", "finish", *flags], cwd=plane.folder, text=True, stdout=subprocess.PIPE,
                            stderr=subprocess.STDOUT, env={**os.environ, "HOVER_CONFIG": "fleet.toml"})


def finish(plane, *flags):
    command = start_finish(plane, *flags)
    return command.communicate(timeout=120)[0], command.returncode


def upgrade_balancer(plane):
    plane.kill("balancer0")
    plane.start_balancers()
    eventually(lambda: all((status := plane.read("/v1/status", [node]))["balancers"][0]["release"]
                           == status["controllers"][node]["release"] for node in range(3)))


def test_it_names_the_nodes_that_are_not_ready_and_then_loses_no_change(plane):
    said, code = finish(plane, "--force")
    assert code == 1 and f"balancer {plane.balancers[0]}" in said
    upgrade_balancer(plane)
    said, code = finish(plane)
    assert code == 1 and f"gate {backend(5000)}" in said
    assert "hover upgrade finish" in plane.hover("status") and not list(plane.folder.glob("*.backup"))

    with writing(plane) as acknowledged:
        wait_for_more(acknowledged)
        assert finish(plane, "--force")[1] == 0
        wait_for_more(acknowledged)
    assert "hover upgrade finish" not in plane.hover("status")
    assert finish(plane) == ("The upgrade is already finished.\n", 0)
    plane.hover("restore", next(plane.folder.glob("*.backup")))
    assert set(plane.members()) == {backend(5000), *acknowledged}
    assert plane.read("/v1/status")["upgrade_finished"], "an earlier backup has lowered the level"
    eventually(lambda: (status := plane.read("/v1/status"))["balancers"][0]["version"] == status["version"])


@pytest.mark.parametrize("after_s", [0, 0.03, 0.3, 1.5])
def test_it_can_be_run_again_after_it_and_every_controller_were_killed(plane, after_s):
    upgrade_balancer(plane)
    command = start_finish(plane, "--force")
    while command.poll() is None and not list(plane.folder.glob("*.backup")):
        time.sleep(0.001)
    time.sleep(after_s)
    plane.kill(0, 1, 2)
    command.kill()
    command.communicate()

    plane.start(0, 1, 2)
    plane.read("/v1/status")
    said, code = finish(plane, "--force")
    assert code == 0, said
    eventually(lambda: all(plane.read("/v1/status", [node])["upgrade_finished"] for node in range(3)))
    assert plane.members()[backend(5000)]["weight"] == 3
    assert [entry["op"] for entry in plane.read("/v1/log")["log"]] == ["restore", "add", "upgrade"]


def test_lost_disks_do_not_finish_an_upgrade(plane):
    eventually(lambda: (status := plane.read("/v1/status"))["balancers"][0].get("version") == status["version"])
    plane.kill(0, 1, 2)
    for node in range(3):
        plane.change_disk(node, "empty")
    plane.start(0, 1, 2, bootstrap=True)
    plane.change("add", [backend(0)])
    assert set(plane.members()) == {backend(0), backend(5000)}
    assert not plane.read("/v1/status")["upgrade_finished"]
