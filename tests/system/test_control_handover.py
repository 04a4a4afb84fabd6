"""`hover upgrade finish` hands the store over to format 2. It loses nothing wherever it is interrupted, and the last
release can commit nothing afterwards."""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from conftest import eventually
from control_plane import HOVER, ControlPlane, backend, wait_for_more, writing
from releases import last_program


@pytest.fixture
def plane(tmp_path):
    """Founded by the last release, and now on this one."""
    with ControlPlane(tmp_path / "fleet") as plane:
        plane.program = plane.old = last_program(tmp_path)
        plane.bootstrap()
        plane.change("add", [backend(5000)], request_id="early")
        restart_all(plane, HOVER)
        plane.wait_for_voters()
        yield plane


def restart_all(plane, program):
    plane.kill(0, 1, 2)
    plane.program = program
    plane.start(0, 1, 2)


def formats(plane, nodes=(0, 1, 2)):
    return {plane.read("/v1/status?backends=false", [node])["format"] for node in nodes}


def finish(plane, nodes=(0, 1, 2)):
    plane.insist("/v1/upgrade", {"force": True}, nodes)
    eventually(lambda: formats(plane, nodes) == {2}, 60)


def assert_all_hold(plane, addresses):
    plane.wait_for_voters()
    for node in range(3):
        assert set(plane.members([node])) == {backend(5000), *addresses}
    assert plane.change("add", [backend(5000)], request_id="early")["replayed"]


@pytest.mark.parametrize("victims, disk", [((0,), "empty"), ((0, 1, 2), "kept"), ((0, 1, 2), "rebooted")])
@pytest.mark.parametrize("step", ["asked", "closed", "saved-chain", "copy"])
def test_interrupted_finish_can_be_run_again(plane, step, victims, disk):
    with writing(plane, pause_s=0.1) as acknowledged, ThreadPoolExecutor() as pool:
        wait_for_more(acknowledged)
        closing = pool.submit(plane.insist, "/v1/upgrade", {"force": True})
        if step != "asked":
            closing.result()
        deadline = time.monotonic() + 30
        while step in ("saved-chain", "copy") and not (plane.disk(0) / step).exists():
            assert time.monotonic() < deadline
            time.sleep(0.0005)
        plane.kill(*victims)
        for node in victims:
            plane.change_disk(node, disk)
        plane.start(*victims)
        finish(plane)
        wait_for_more(acknowledged)
    assert_all_hold(plane, acknowledged)


def test_controller_that_slept_through_it_follows(plane):
    plane.signal(signal.SIGSTOP, 2)
    finish(plane, (0, 1))
    plane.change("add", [backend(0)], nodes=(0, 1))
    plane.signal(signal.SIGCONT, 2)
    assert_all_hold(plane, [backend(0)])
    assert formats(plane) == {2}


@pytest.mark.parametrize("had_finished", [False, True])
def test_last_disk_is_joined_with_a_store_that_went_on_without_it(plane, had_finished):
    if had_finished:
        finish(plane)
    plane.kill(0, 1, 2)
    for node in (1, 2):
        plane.change_disk(node, "empty")
    plane.program = plane.old
    plane.start(1, 2, bootstrap=True)
    plane.change("add", [backend(0)], nodes=(1, 2))
    plane.kill(1, 2)
    plane.program = HOVER
    plane.start(1, 2, *([0] if had_finished else []))
    finish(plane, (1, 2))
    if not had_finished:
        plane.start(0)
    assert_all_hold(plane, [backend(0)])


def test_last_release_commits_nothing_afterwards(plane):
    finish(plane)
    plane.change("add", [backend(0)])
    plane.kill(0, 1, 2)
    plane.program = plane.old
    plane.start(0, 1, 2, bootstrap=True)
    eventually(lambda: "run the version that wrote it" in (plane.folder / "0.log").read_text(), 60)
    for node in range(3):
        assert plane.ask(node, "/v1/changes", {"op": "add", "backends": [backend(1)]})[0] in (0, 503)
    restart_all(plane, HOVER)
    assert_all_hold(plane, [backend(0)])


@pytest.mark.parametrize("lost", [(0,), (0, 1, 2)])
def test_lost_disks_do_not_finish_an_upgrade(plane, lost):
    plane.start_balancers()
    eventually(lambda: (status := plane.read("/v1/status"))["balancers"][0].get("version") == status["version"])
    plane.kill(*lost)
    for node in lost:
        plane.change_disk(node, "empty")
    plane.start(*lost)
    plane.change("add", [backend(0)], nodes=lost)
    assert formats(plane) == {1}
    assert set(plane.members(lost)) == {backend(0), backend(5000)}
