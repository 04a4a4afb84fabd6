"""What each release's controllers stored is still read whole."""

import os
import shutil
import subprocess

import pytest

from conftest import eventually
from control_kit import CLONE_NEWNET, LIBC
from control_plane import ControlPlane, backend
from releases import GOLDEN, become_fleet, golden, put_state_folder, upgrade_from_store

RELEASES = pytest.mark.parametrize("release", ["0.1.0", "0.3.0", "0.4.0", "0.5.0"])
FLEETS = pytest.mark.parametrize("folder", ["0.4.0/fleet", "0.5.0/fleet"])
IN_FORMAT_2 = pytest.mark.parametrize("release", ["0.6.0", "0.6.1"])
CHANGES = [
    {"op": "add", "backends": [backend(number) for number in range(5)], "weight": 2},
    {"op": "weight", "backends": [backend(0)], "weight": 7},
    {"op": "drain", "backends": [backend(1), backend(2)]},
    {"op": "undrain", "backends": [backend(2)]},
    {"op": "remove", "backends": [backend(3)]},
    {"op": "remove", "backends": [backend(4)], "force": True},
    {"op": "stamps", "enabled": False},
    {"op": "apply", "backends": [backend(0), backend(1), backend(2), backend(5)], "force": True},
]


@pytest.fixture(autouse=True)
def own_network():
    """The stores name backends and controllers of other fleets, so these tests get a namespace with no way out."""
    home = os.open("/proc/thread-self/ns/net", os.O_RDONLY)
    assert LIBC.unshare(CLONE_NEWNET) == 0
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    yield
    assert LIBC.setns(home, CLONE_NEWNET) == 0
    os.close(home)


def make_changes(fleet):
    return [fleet.insist("/v1/changes", {**change, "request_id": f"change {number}"})
            for number, change in enumerate(CHANGES)]


def contents(fleet):
    backends = [{key: each[key] for key in ("id", "address", "state", "weight")}
                for each in fleet.read("/v1/backends")["backends"]]
    return {"backends": backends, "stamps": fleet.read("/v1/status")["stamps"], "log": fleet.read("/v1/log")["log"]}


def records(fleet):
    """What only format 2 holds."""
    def only(entries, *keys):
        return [{key: each[key] for key in keys} for each in entries]

    return {"backends": only(fleet.members().values(), "address", "pool", "zone", "max_connections"),
            "services": [{**only([each], "name", "state", "ipv4", "ipv6")[0],
                          "listeners": only(each["listeners"], "port", "open", "split")}
                         for each in fleet.read("/v1/services")["services"]],
            **{kind: only(fleet.read(f"/v1/{kind}")["prefixes"], "prefix") for kind in ("blocks", "exemptions")}}


def assert_has_its_settings_and_its_drain(plane):
    expected = {"ports": [5222, 8883], "removed_ports": [443], "mtu": 1450, "drain_deadline_s": 700}
    settings = plane.read("/v1/settings")["settings"]
    assert {name: settings[name] for name in expected} == expected
    assert plane.members()["10.128.0.1"]["deadline_s"] == 3600, "the drain has lost its own deadline"


@RELEASES
def test_its_records_in_etcd_open_whole_and_its_requests_are_remembered(tmp_path, release):
    with ControlPlane(tmp_path) as plane:
        upgrade_from_store(plane, release)
        assert contents(plane) == golden(release, "contents")
        assert all(answer["replayed"] for answer in make_changes(plane))


@FLEETS
def test_a_working_fleets_store_opens_whole(tmp_path, folder):
    with ControlPlane(tmp_path) as plane:
        upgrade_from_store(plane, folder)
        assert contents(plane) == golden(folder, "contents")
        assert_has_its_settings_and_its_drain(plane)
        assert not plane.read("/v1/status")["upgrade_finished"]


def test_a_drain_without_a_deadline_of_its_own_keeps_the_one_that_it_began_under(tmp_path):
    with ControlPlane(tmp_path) as plane:
        upgrade_from_store(plane, "0.3.0/draining")
        plane.insist("/v1/changes", {"op": "settings", "drain_deadline_s": 2})
        assert [each["deadline_s"] for each in plane.members().values() if each["state"] == "draining"] == [600]


def test_a_database_that_came_as_a_snapshot_opens_whole_from_the_last_disk(tmp_path):
    """Its log begins after most of the changes, and its database has many pages and deleted records."""
    with ControlPlane(tmp_path) as plane:
        put_state_folder(plane, "0.6.1/large", 2)
        plane.start(0, 1, 2)
        assert {address: each["weight"] for address, each in plane.members().items()} == {
            backend(number): 39 for number in range(4001)}
        assert [entry["op"] for entry in plane.read("/v1/log?limit=10000")["log"]][:41] == ["restore"] + 40 * ["add"]


@pytest.mark.parametrize("old_disks", [(0, 1, 2), (0,)])
def test_disks_in_format_1_that_come_back_lose_no_later_change(tmp_path, old_disks):
    with ControlPlane(tmp_path) as plane:
        upgrade_from_store(plane, "0.5.0")
        plane.start_balancers()
        plane.change("add", [backend(9)])
        eventually(lambda: (status := plane.read("/v1/status"))["balancers"][0].get("version") == status["version"])
        members = set(plane.members())
        plane.kill(0, 1, 2)
        for node in range(3):
            plane.change_disk(node, "empty")
        put_state_folder(plane, "0.5.0", *old_disks)
        plane.start(0, 1, 2)
        plane.change("add", [backend(10)])
        eventually(lambda: set(plane.members()) == {*members, backend(10)})


@FLEETS
def test_a_working_fleets_backup_is_restored_whole(tmp_path, folder):
    with ControlPlane(tmp_path) as plane:
        become_fleet(plane, folder)
        plane.bootstrap()
        plane.hover("restore", GOLDEN / folder / "backup.json")
        restored, saved = contents(plane), golden(folder, "contents")
        assert (restored["backends"], restored["stamps"]) == (saved["backends"], saved["stamps"])
        assert all(entry in restored["log"] for entry in saved["log"])
        assert_has_its_settings_and_its_drain(plane)


@RELEASES
def test_its_backup_is_restored_whole(tmp_path, release):
    with ControlPlane(tmp_path) as plane:
        become_fleet(plane, release)
        plane.bootstrap()
        plane.hover("restore", GOLDEN / release / "backup.json")
        restored = contents(plane)
    founding, restoring = (entry for entry in restored["log"] if entry not in golden(release, "contents")["log"])
    assert founding["op"] == restoring["op"] == "restore" and restored["log"].pop() == restoring
    restored["log"].remove(founding)
    assert restored == golden(release, "contents")


def start_on_copy(plane, folder):
    """Each controller has a golden folder's store on its disk. The addresses that the store names are given up."""
    become_fleet(plane, folder)
    for node in range(3):
        plane.disk(node).mkdir()
        shutil.copy(GOLDEN / folder / "copy", plane.disk(node))
    plane.start(0, 1, 2, bootstrap=True)


@IN_FORMAT_2
def test_its_copy_opens_whole_and_its_requests_are_remembered(tmp_path, release):
    with ControlPlane(tmp_path) as plane:
        start_on_copy(plane, release)
        assert contents(plane) == golden(release, "contents")
        assert all(answer["replayed"] for answer in make_changes(plane))


@IN_FORMAT_2
def test_a_working_fleets_copy_opens_whole(tmp_path, release):
    with ControlPlane(tmp_path) as plane:
        start_on_copy(plane, folder := f"{release}/fleet")
        assert (contents(plane), records(plane)) == (golden(folder, "contents"), golden(folder, "records"))
        assert_has_its_settings_and_its_drain(plane)


@IN_FORMAT_2
def test_its_services_zones_caps_and_blocks_are_restored(tmp_path, release):
    with ControlPlane(tmp_path) as plane:
        become_fleet(plane, folder := f"{release}/fleet")
        plane.bootstrap()
        plane.hover("restore", GOLDEN / folder / "backup.json")
        restored, saved = contents(plane), golden(folder, "contents")
        assert (restored["backends"], restored["stamps"]) == (saved["backends"], saved["stamps"])
        assert all(entry in restored["log"] for entry in saved["log"])
        assert records(plane) == golden(folder, "records")
        assert_has_its_settings_and_its_drain(plane)
