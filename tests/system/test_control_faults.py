"""An acknowledged change survives whatever happens to the controllers and their disks, with nobody attending."""

import shutil
import signal
import socket
import time
from contextlib import ExitStack, suppress
from functools import partial

import pytest
import control_plane
from conftest import eventually
from control_plane import HOVER, ControlPlane, backend, wait_for_more, writing
from releases import last_program

plane = control_plane.founded


def assert_all_hold(plane, addresses):
    plane.wait_for_voters()
    for node in range(3):
        assert set(plane.members([node])) == set(addresses)


def test_leader_killed_or_paused_during_writes(plane):
    with writing(plane) as acknowledged:
        wait_for_more(acknowledged)
        leader = plane.leader()
        plane.kill(leader)
        wait_for_more(acknowledged)
        plane.start(leader)
        plane.wait_for_voters()

        leader = plane.leader()
        plane.signal(signal.SIGSTOP, leader)
        wait_for_more(acknowledged)
        plane.signal(signal.SIGCONT, leader)
        wait_for_more(acknowledged)
    assert_all_hold(plane, acknowledged)
    added = [entry["changed"][0]["address"] for entry in plane.read("/v1/log?limit=10000")["log"] if entry["count"]]
    assert sorted(added) == sorted(acknowledged)


def test_all_three_killed_and_any_two_suffice(plane):
    with writing(plane) as acknowledged:
        wait_for_more(acknowledged)
        plane.kill(0, 1, 2)
        plane.start(1, 2)
        wait_for_more(acknowledged)
    plane.start(0)
    assert_all_hold(plane, acknowledged)


def test_all_three_lose_power(plane):
    """A reboot voids every seal, so no member can tell its disk from an old snapshot."""
    with writing(plane) as acknowledged:
        wait_for_more(acknowledged)
        plane.kill(0, 1, 2)
        for node in range(3):
            plane.change_disk(node, "rebooted")
        plane.start(0, 1, 2)
        wait_for_more(acknowledged)
    assert_all_hold(plane, acknowledged)


@pytest.mark.parametrize("disk, rebooted", [("empty", False), ("old", False), ("old", True)])
def test_member_that_forgot_does_not_vote_with_one_that_lags(plane, disk, rebooted):
    """Plain etcd elects a leader from the two, and loses the writes."""
    plane.kill(1)
    plane.save_disk(1)
    plane.start(1)
    plane.wait_for_voters()
    plane.kill(2)
    addresses = [backend(number) for number in range(20)]
    for address in addresses:
        plane.change("add", [address])

    plane.kill(0, 1)
    plane.change_disk(1, disk)
    if rebooted:
        plane.change_disk(0, "rebooted")
    plane.start(1, 2, bootstrap=True)  # Even a flag that was left on must do no harm.
    time.sleep(2)
    assert plane.ask(1, "/v1/changes", {"op": "add", "backends": [backend(99)]})[0] == 503
    assert plane.ask(2, "/v1/backends")[0] == 503

    plane.start(0)
    assert_all_hold(plane, addresses)


@pytest.mark.parametrize("disk", ["empty", "old"])
def test_member_rejoins_a_working_quorum_and_then_counts(plane, disk):
    plane.kill(0)
    plane.save_disk(0)
    plane.start(0)
    with writing(plane) as acknowledged:
        wait_for_more(acknowledged)
        plane.wait_for_voters()
        plane.kill(0)
        plane.change_disk(0, disk)
        plane.start(0)
        plane.wait_for_voters()
        plane.kill(1)
        wait_for_more(acknowledged)
    assert set(plane.members()) == set(acknowledged)


def test_one_disk_is_enough(plane):
    plane.change("add", [backend(0)])
    plane.change("add", [backend(1)])
    time.sleep(1)
    plane.kill(1, 2)
    for node in (1, 2):
        plane.change_disk(node, "empty")
    plane.start(1, 2)
    assert_all_hold(plane, [backend(0), backend(1)])


def test_controller_is_replaced_by_one_at_a_new_address(plane):
    plane.start_balancers()
    plane.change("add", [backend(0)])
    plane.kill(2)
    plane.change_disk(2, "empty")
    config = plane.folder / "fleet.toml"
    config.write_text(config.read_text().replace(f'"{plane.addresses[2]}"', f'"{plane.network}.4"'))
    plane.addresses[2] = f"{plane.network}.4"
    plane.hover("keys", "certificate")
    plane.kill(0, 1)
    plane.start(0, 1, 2)
    assert_all_hold(plane, [backend(0)])
    assert len(plane.etcd(2, "cluster/member/list")["members"]) == 3
    eventually(lambda: plane.read("/v1/status", [2])["balancers"][0]["up"])


def test_old_history_is_dropped(plane):
    """Each change rewrites 4,000 entries, so a few dozen pass the size at which etcd is told to forget."""
    addresses = [backend(number) for number in range(4000)]
    for weight in range(1, 50):
        plane.change("add", addresses, weight=weight)
    node = plane.leader()
    assert int(plane.etcd(node, "kv/range", {"key": "AA==", "range_end": "AA==", "count_only": True})["count"]) < 25
    assert not plane.etcd(node, "kv/range", {"key": "AA==", "revision": 2})
    plane.kill(0)
    plane.start(0)
    assert {entry["weight"] for entry in plane.members([0]).values()} == {49}


def test_nothing_is_acknowledged_from_one_disk(plane):
    """Two disks are lost, and those hosts' etcd cannot run for a while, because its port is taken."""
    plane.change("add", [backend(0)], nodes=[0])
    plane.kill(1, 2)
    for node in (1, 2):
        plane.change_disk(node, "empty")
    with ExitStack() as ports:
        for node in (1, 2):
            ports.enter_context(eventually(partial(take_port, plane.addresses[node], 2380)))
        plane.start(1, 2)
        for node in (0, 1, 0, 2):
            assert plane.ask(node, "/v1/changes", {"op": "add", "backends": [backend(1)], "request_id": "1"})[0] == 503
    plane.change("add", [backend(1)], request_id="1")
    assert_all_hold(plane, [backend(0), backend(1)])


def clusters(plane):
    return {plane.etcd(node, "maintenance/status").get("header", {}).get("cluster_id") for node in range(3)}


def test_restart_keeps_the_cluster_and_reboot_founds_one_of_voters(plane):
    first = clusters(plane)
    for disk in ("kept", "rebooted"):
        plane.kill(1)
        plane.change_disk(1, disk)
        plane.start(1)
        plane.wait_for_voters()
        assert (clusters(plane) == first) == (disk == "kept")
    assert [one.get("isLearner") for one in plane.etcd(1, "cluster/member/list")["members"]] == [None] * 3


def test_nothing_is_lost_with_all_of_etcds_files(plane):
    plane.change("add", [backend(0)])
    log = plane.read("/v1/log")["log"]
    plane.kill(0, 1, 2)
    for node in range(3):
        shutil.rmtree(plane.disk(node) / "etcd")
    plane.start(0, 1, 2)
    assert_all_hold(plane, [backend(0)])
    assert plane.read("/v1/log")["log"] == log


def take_port(address, port):
    with suppress(OSError):
        return socket.create_server((address, port))


@pytest.fixture
def old(tmp_path):
    return last_program(tmp_path)


@pytest.fixture
def old_plane(tmp_path, old):
    with ControlPlane(tmp_path / "fleet") as plane:
        plane.program = old
        plane.bootstrap()
        yield plane


def start_as(plane, node, program):
    plane.program = program
    plane.start(node)


def restart(plane, node, program):
    plane.processes[node].terminate()
    plane.processes.pop(node).wait()
    start_as(plane, node, program)
    plane.wait_for_voters()


def cut_power(plane, programs):
    plane.kill(0, 1, 2)
    for node, program in enumerate(programs):
        plane.change_disk(node, "rebooted")
        start_as(plane, node, program)
    plane.wait_for_voters()


@pytest.mark.slow
def test_controllers_upgrade_one_at_a_time_and_go_back(old_plane, old):
    plane = old_plane
    with writing(plane) as acknowledged:
        for program in (HOVER, old):
            for node in range(3):
                wait_for_more(acknowledged)
                restart(plane, node, program)
            if program == HOVER:
                assert not list(plane.folder.glob("state-?/etcd.old")), "an upgrade keeps each member"
                cut_power(plane, [HOVER] * 3)
    assert_all_hold(plane, acknowledged)


@pytest.mark.parametrize("upgraded", [1, 2])
@pytest.mark.slow
def test_power_cut_and_lost_disks_in_the_middle_of_an_upgrade(old_plane, old, upgraded):
    plane = old_plane
    programs = [old] * (3 - upgraded) + [HOVER] * upgraded
    with writing(plane, pause_s=0.1) as acknowledged:
        wait_for_more(acknowledged)
        cut_power(plane, programs)
        for node in (0, 2):
            wait_for_more(acknowledged)
            plane.kill(node)
            plane.change_disk(node, "empty")
            start_as(plane, node, programs[node])
            plane.wait_for_voters()
    assert_all_hold(plane, acknowledged)
