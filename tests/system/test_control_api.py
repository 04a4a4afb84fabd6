"""The API as docs/api.md describes it, on real controllers."""

import contextlib
import json
import re
import shutil
import signal
import socket
import ssl
import subprocess
import urllib.error
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
import control_plane
from conftest import eventually
from control_plane import HOVER, ControlPlane, backend

plane = control_plane.founded
A, B = backend(0), backend(1)


def test_bad_requests_name_the_field_and_change_nothing(plane):
    version = plane.change("add", [A])["version"]
    for path, body, status, field in [
        ("/v1/changes", b"{", 400, "body"),
        ("/v1/changes", b"[" * 1_000_000, 400, "body"),
        ("/v1/changes", b" " * (9 << 20), 413, "body"),
        ("/v1/changes", {"op": "finish", "backends": [A]}, 400, "op"),
        ("/v1/changes", {"op": "add", "backends": []}, 400, "backends"),
        ("/v1/changes", {"op": "add", "backends": [B, "127.0.0"]}, 400, "backends[1]"),
        ("/v1/changes", {"op": "add", "backends": [plane.addresses[0]]}, 400, "backends[0]"),
        ("/v1/changes", {"op": "add", "backends": [B, {"address": B, "weight": 2}]}, 400, "twice"),
        ("/v1/changes", {"op": "add", "backends": [B], "wieght": 2}, 400, "wieght"),
        *(("/v1/changes", {"op": "add", "backends": [B], "weight": bad}, 400, "weight")
          for bad in (0, -1, 1.5, "2", 65537, 2**64)),
        ("/v1/changes", {"op": "weight", "backends": [A]}, 400, "weight"),
        ("/v1/changes", {"op": "remove", "backends": [A], "force": "no"}, 400, "force"),
        ("/v1/changes", {"op": "stamps"}, 400, "enabled"),
        ("/v1/changes", {"op": "add", "backends": ["127.0.0.1"]}, 400, "loopback"),
        ("/v1/changes", {"op": "add", "backends": ["192.0.2.1"]}, 409, "the service's address"),
        ("/v1/changes", {"op": "drain", "backends": [A], "deadline_s": 0}, 400, "deadline_s"),
        ("/v1/changes", {"op": "drain", "backends": [A]}, 409, "port 5222"),
        ("/v1/changes", {"op": "settings", "add_ports": [65536]}, 400, "add_ports"),
        ("/v1/changes", {"op": "settings", "add_ports": [1], "remove_ports": [1]}, 400, "remove_ports"),
        ("/v1/changes", {"op": "settings", "ipv4": "2001:db8::1"}, 400, "ipv4"),
        ("/v1/changes", {"op": "settings", "mtu": 1399}, 400, "mtu"),
        ("/v1/changes", {"op": "settings", "ipv4": "192.0.2.2"}, 409, "force"),
        ("/v1/changes", {"op": "settings", "remove_ports": [5222]}, 409, "ports"),
        ("/v1/changes", {"op": "drain", "backends": [A, B]}, 404, B),
        ("/v1/changes", {"op": "apply", "backends": [B]}, 409, "force"),
        ("/v1/changes", None, 405, "POST"),
        ("/v1/restore", {"format": 3}, 400, "format"),
        ("/v1/log?limit=-1", None, 400, "limit"),
        ("/v1/status?backend=false", None, 400, "backends"),
        ("/v1/explain?client=2001:db8::9:51724", None, 400, "client"),
        ("/v1/explain?client=203.0.113.9:80&port=1", None, 400, "port"),
        ("/v2/status", None, 404, "path"),
    ]:
        got, answer = plane.ask(0, path, body)
        assert got == status and field in answer["error"], (path, body and str(body)[:80], answer)
    assert plane.read("/v1/backends")["version"] == version

    saved_on_windows = b"\xef\xbb\xbf" + json.dumps({"op": "add", "backends": [f" {B} ", B]}).encode() + b"\r\n"
    assert plane.ask(0, "/v1/changes", saved_on_windows)[1]["count"] == 1


def test_tokens_have_roles_and_are_reloaded_on_sighup(plane):
    add = {"op": "add", "backends": [A]}
    for path in ("/v1/status", "/v1/backup", "/v1/member"):
        assert plane.ask(0, path, token="")[0] == plane.ask(0, path, token="wrong")[0] == 401
    assert plane.ask(0, "/v1/status", token=plane.secret("viewer"))[0] == 200
    assert plane.ask(0, "/v1/changes", add, token=plane.secret("viewer"))[0] == 403

    plane.hover("token", "add", "deployer", "--role", "write")
    plane.hover("token", "revoke", "admin")
    plane.processes[0].send_signal(signal.SIGHUP)
    eventually(lambda: plane.ask(0, "/v1/status")[0] == 401)
    plane.token = plane.secret("deployer")
    plane.change("add", [A], nodes=[0])
    assert plane.read("/v1/log?limit=1", [0])["log"][0]["who"] == "deployer"

    (plane.folder / "keys/tokens.toml").write_text("not TOML")
    plane.processes[0].send_signal(signal.SIGHUP)
    eventually(lambda: "kept the old keys" in (plane.folder / "0.log").read_text())
    assert plane.ask(0, "/v1/status")[0] == 200


def test_etcd_refuses_a_client_without_a_certificate(plane):
    for port in (2379, 2380):
        with pytest.raises((ssl.SSLError, urllib.error.URLError, ConnectionError)):
            opener = urllib.request.build_opener(urllib.request.ProxyHandler({}),
                                                 urllib.request.HTTPSHandler(context=plane.tls))
            opener.open(f"https://{plane.addresses[0]}:{port}/version", timeout=5)


def test_leader_is_the_one_that_etcd_names(plane):
    status = plane.etcd(plane.leader(), "maintenance/status")
    assert status["leader"] == status["header"]["member_id"]


def test_reads_go_on_without_a_quorum_and_say_so(plane):
    plane.change("add", [A], nodes=[0])
    plane.kill(1, 2)
    status, answer = plane.ask(0, "/v1/status")
    assert status == 200 and answer["stale"] and [entry["address"] for entry in answer["backends"]] == [A]
    assert plane.ask(0, "/v1/backup")[1]["backends"] == 1


def lose_every_disk(plane):
    plane.kill(0, 1, 2)
    for node in range(3):
        plane.change_disk(node, "empty")
    plane.start(0, 1, 2)


def test_backup_brings_back_a_control_plane_that_lost_every_disk(plane):
    before = plane.change("add", [A], weight=3)["version"]
    backup = plane.read("/v1/backup")
    lose_every_disk(plane)
    for field, value in [("data", backup["data"][:-8] + "AAAAAAAA"), ("service", "192.0.2.2")]:
        status, answer = eventually(lambda: (got := plane.ask(0, "/v1/restore", {**backup, field: value}))[0] and got)
        assert status == 400 and answer["error"].startswith(field)

    restored = plane.insist("/v1/restore", {**backup, "request_id": "once"})
    assert restored["source"] == "backup" and restored["version"]["epoch"] == before["epoch"] + 1
    assert plane.members()[A]["weight"] == 3
    assert [entry["op"] for entry in plane.read("/v1/log")["log"]] == ["restore", "add", "restore"]
    assert plane.change("add", [B])["version"]["epoch"] == before["epoch"] + 1


def test_backup_of_a_large_set_with_many_former_members_is_restored(plane):
    for turn in range(4):
        addresses = [f"127.255.{64 * turn + number // 250}.{1 + number % 250}" for number in range(16_000)]
        plane.change("add", addresses, force=True)
        if turn < 3:
            plane.change("remove", addresses, force=True)
    plane.hover("backup", plane.folder / "backup")
    assert (plane.folder / "backup").stat().st_size > 8 << 20
    lose_every_disk(plane)
    plane.insist("/v1/restore", {**json.loads((plane.folder / "backup").read_text()), "request_id": "once"})
    assert set(plane.members()) == set(addresses)


def test_old_backup_does_not_take_the_fleet_back(plane):
    plane.start_balancers()
    plane.change("add", [A])
    backup = plane.read("/v1/backup")
    newest = plane.change("add", [B])["version"]
    eventually(lambda: plane.read("/v1/status")["balancers"][0]["version"] == newest)
    lose_every_disk(plane)

    version = plane.insist("/v1/restore", {**backup, "request_id": "once"})["version"]
    assert version["epoch"] > newest["epoch"] and set(plane.members()) == {A, B}
    eventually(lambda: plane.read("/v1/status")["balancers"][0]["version"] == version)


def test_two_controllers_start_afresh_when_the_third_is_gone(plane):
    plane.change("add", [A])
    plane.kill(1, 2)
    backup = plane.ask(0, "/v1/backup")[1]
    plane.kill(0)
    for node in (0, 1):
        plane.change_disk(node, "empty")
    plane.start(0, 1, bootstrap=True)
    plane.insist("/v1/restore", {**backup, "request_id": "once"})
    plane.change("add", [B])
    plane.start(2)  # It turns up after all, with the old cluster's data.
    plane.wait_for_voters()
    assert set(plane.members([2])) == {A, B}


def test_stopping_or_killing_a_controller_ends_its_etcd(plane):
    for node, number in [(0, signal.SIGTERM), (1, signal.SIGKILL)]:
        process = plane.processes.pop(node)
        process.send_signal(number)
        assert process.wait(timeout=20) == (0 if number == signal.SIGTERM else -number)
        eventually(lambda: not plane.etcd(node, "cluster/member/list"))


def test_address_outside_the_fleet_is_refused(tmp_path):
    plane = ControlPlane(tmp_path)
    done = subprocess.run([HOVER, "controller", "--config", tmp_path / "fleet.toml", "--address", A, "--state-dir",
                           plane.disk(0)], capture_output=True, text=True, timeout=20)
    assert done.returncode == 1 and "network.controllers" in done.stderr and not plane.disk(0).exists()


def test_idle_strangers_do_not_block_a_controller(plane):
    with contextlib.ExitStack() as sockets:
        for _ in range(520):
            sockets.enter_context(socket.create_connection((plane.addresses[0], 6082)))
        assert plane.ask(0, "/v1/status", timeout=20)[0] == 200


def test_a_hundred_large_bodies_are_not_held_at_once(plane):
    body = b'{"op": "stamps", "enabled": true}'.ljust(8_000_000)
    with ThreadPoolExecutor(100) as pool:
        statuses = list(pool.map(lambda _: plane.ask(0, "/v1/changes", body, timeout=40)[0], range(100)))
    assert 200 in statuses and set(statuses) <= {200, 503}
    peak_kb = re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{plane.processes[0].pid}/status").read_text())[1]
    assert int(peak_kb) < 200_000


def test_a_file_that_only_finds_the_fleet_is_enough(tmp_path):
    with ControlPlane(tmp_path) as fresh:
        config = tmp_path / "fleet.toml"
        config.write_text("[network]" + config.read_text().split("[network]")[1])
        fresh.bootstrap()
        fresh.start_balancers()
        assert fresh.read("/v1/settings")["settings"] is None
        fresh.hover("settings", "--ipv6", "2001:db8::1", "--add-ports", "443,8883", "--drain-deadline-s", "30")
        assert fresh.read("/v1/settings", [1])["settings"] == {
            "ipv4": None, "ipv6": "2001:db8::1", "ports": [443, 8883], "removed_ports": [], "drain_deadline_s": 30,
            "mtu": 1500, "balance": "weight", "slow_start_s": 0, "evict_silent_after_s": 0, "syns_per_source": 0,
            "redials_per_s": 0}
        assert fresh.read("/v1/log?limit=1")["log"][0]["op"] == "settings"
        # That is said only of a balancer that wants traffic, and this fleet has no router.
        eventually(lambda: fresh.read("/v1/status")["balancers"][0]["fault"] == "no router sends to it")


# As far as its flags go, this is etcd 3.7.
NEWER_ETCD = """#!/bin/bash
[ "$1" = --version ] && echo "etcd Version: 3.7.1" && exit
[[ "$*" = *--experimental-* ]] && exit 2
flags=("${{@/#--peer-skip-/--experimental-peer-skip-}}")
[ "$({etcd} --version | grep -c 'etcd Version: 3.[45]')" = 0 ] && flags=("$@")
exec {etcd} "${{flags[@]}}"
"""


def test_newer_etcd_is_given_no_flag_that_it_has_removed(tmp_path, monkeypatch):
    (tmp_path / "bin").mkdir()
    (tmp_path / "bin/etcd").write_text(NEWER_ETCD.format(etcd=shutil.which("etcd")))
    (tmp_path / "bin/etcd").chmod(0o755)
    monkeypatch.setenv("PATH", f"{tmp_path}/bin", prepend=":")
    with ControlPlane(tmp_path / "fleet") as fresh:
        fresh.bootstrap()
        assert fresh.change("add", [A])["count"] == 1
