"""What each release's controllers stored is still read whole. Run as a program, this writes the golden files."""

import base64
import json
import tempfile

import pytest

import control_plane
from conftest import ROOT
from control_plane import ControlPlane, backend

fleet = control_plane.founded
GOLDEN = ROOT / "tests/golden"
RELEASES = pytest.mark.parametrize("release", ["0.1.0", "0.3.0", "0.4.0", "0.5.0"])
OUR_KEYS = {"key": base64.b64encode(b"windhover/").decode(), "range_end": base64.b64encode(b"windhover0").decode()}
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


def make_changes(fleet):
    return [fleet.insist("/v1/changes", {**change, "request_id": f"change {number}"})
            for number, change in enumerate(CHANGES)]


def contents(fleet):
    backends = [{key: each[key] for key in ("id", "address", "state", "weight")}
                for each in fleet.read("/v1/backends")["backends"]]
    return {"backends": backends, "stamps": fleet.read("/v1/status")["stamps"], "log": fleet.read("/v1/log")["log"]}


def golden(release, name):
    return json.loads((GOLDEN / release / f"{name}.json").read_text())


@RELEASES
def test_its_records_in_etcd_open_whole_and_its_requests_are_remembered(fleet, release):
    assert fleet.etcd(0, "kv/txn", {"success": [{"request_put": pair} for pair in golden(release, "etcd")]})
    fleet.kill(0, 1, 2)
    fleet.start(0, 1, 2)
    assert contents(fleet) == golden(release, "contents")
    assert all(answer["replayed"] for answer in make_changes(fleet))


@RELEASES
def test_its_backup_is_restored_whole(fleet, release):
    fleet.hover("restore", GOLDEN / release / "backup.json")
    restored = contents(fleet)
    founding, restoring = restored["log"].pop(1), restored["log"].pop()
    assert founding["op"] == restoring["op"] == "restore"
    assert restored == golden(release, "contents")


def write_golden_files():
    with tempfile.TemporaryDirectory() as folder, ControlPlane(folder) as fleet:
        fleet.bootstrap()
        make_changes(fleet)
        pairs = [{"key": each["key"], "value": each["value"]} for each in fleet.etcd(0, "kv/range", OUR_KEYS)["kvs"]]
        for name, value in ("etcd", pairs), ("contents", contents(fleet)):
            (GOLDEN / "next" / f"{name}.json").write_text(json.dumps(value, indent=1) + "\n")
        fleet.hover("backup", GOLDEN / "next/backup.json")


if __name__ == "__main__":
    write_golden_files()
