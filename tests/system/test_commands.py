"""The operator's commands, against three real controllers."""

import json
import os
import signal
import subprocess

import pytest

import control_plane
from conftest import ROOT, eventually
from control_plane import HOVER, backend

fleet = control_plane.founded


def attempt(fleet, *arguments, **environment):
    return subprocess.run([HOVER, *arguments], capture_output=True, text=True, timeout=30,
                          env={**os.environ, "HOVER_CONFIG": str(fleet.folder / "fleet.toml"), **environment})


def standings(fleet):
    listing = json.loads(fleet.hover("backend", "list", "--json"))
    return {entry["address"]: (entry["state"], entry["weight"]) for entry in listing["backends"]}


def write_list(fleet, numbers):
    path = fleet.folder / "backends.toml"
    path.write_text("".join(f'[[backend]]\naddress = "{backend(number)}"\n' for number in numbers))
    return path


def test_every_change_is_safe_to_repeat_and_is_logged(fleet):
    first, second = backend(0), backend(1)
    steps = [
        (["backend", "add", first, second, "--weight", "010"], {first: ("active", 10), second: ("active", 10)}),
        (["backend", "weight", first, "3"], {first: ("active", 3), second: ("active", 10)}),
        (["backend", "drain", f"{first}, {second}", "--force"],
         {first: ("draining", 3), second: ("draining", 10)}),
        (["backend", "undrain", second], {first: ("draining", 3), second: ("active", 10)}),
        (["backend", "remove", first], {first: ("leaving", 3), second: ("active", 10)}),
        (["backend", "remove", first, "--force"], {second: ("active", 10)}),
        (["stamps", "off"], {second: ("active", 10)}),
    ]
    for command, expected in steps:
        counter = int(fleet.hover(*command).split("Committed as version 1.")[1].split(".")[0])
        assert f"Already so, at version 1.{counter + 1}." in fleet.hover(*command)  # The repeat is dated too.
        assert standings(fleet) == expected
    log = [line.split()[2:4] for line in fleet.hover("log", "--limit", "14").splitlines()[1:]]
    assert log[::2] == log[1::2] == [["admin", op] for op in "add weight drain undrain remove remove stamps".split()]
    assert "stamps off" in fleet.hover("status")


def test_a_refused_command_says_why_and_changes_nothing(fleet):
    fleet.hover("apply", write_list(fleet, range(10)))
    before = standings(fleet)
    refusals = [
        (["backend", "add", backend(20), "10.1.0"], {}, 1, '"10.1.0" is not an IPv4 address'),
        (["backend", "weight", backend(0), "1001"], {}, 2, "from 1 to 1000"),
        (["backend", "drain", backend(0), backend(20)], {}, 1, backend(20)),
        (["backend", "drian", backend(0)], {}, 2, "drian"),
        (["apply", write_list(fleet, range(2))], {}, 1, "force"),
        (["restore", fleet.folder / "fleet.toml"], {}, 1, "JSON"),
        (["explain", "203.0.113.9:"], {}, 1, "client"),
        (["backend", "drain", backend(0)], {"HOVER_TOKEN": fleet.secret("viewer")}, 1, "write"),
        (["status"], {"HOVER_TOKEN": "guess"}, 1, "token"),
        (["status"], {"HOVER_API": f"http://{fleet.addresses[0]}"}, 1, "https://"),
    ]
    for command, environment, code, reason in refusals:
        done = attempt(fleet, *command, **environment)
        assert (done.returncode, done.stdout) == (code, "") and reason in done.stderr, (command, done.stderr)
    assert standings(fleet) == before


def test_apply_shows_the_difference_and_makes_it_as_one_change(fleet):
    example = (ROOT / "packaging/examples/backends.toml").read_text().replace("10.1.0.", "127.0.100.")
    path = fleet.folder / "as saved.toml"
    path.write_text("\ufeff" + example, newline="\r\n")
    fleet.hover("backend", "add", backend(0), backend(1), backend(9))
    before = json.loads(fleet.hover("status", "--json"))["version"]["counter"]

    assert [line.split() for line in fleet.hover("apply", path, "--dry-run").splitlines()] == [
        f"{backend(1)} active weight 1 -> active weight 2".split(),
        f"{backend(2)} absent -> draining weight 1".split(),
        f"{backend(9)} active weight 1 -> leaving weight 1".split(),
        "Dry run: 3 would change.".split()]
    assert json.loads(fleet.hover("apply", path, "--json"))["version"]["counter"] == before + 1
    assert standings(fleet) == {backend(0): ("active", 1), backend(1): ("active", 2), backend(2): ("draining", 1),
                                backend(9): ("leaving", 1)}


def test_commands_work_past_a_paused_or_dead_controller_and_say_when_there_is_no_quorum(fleet):
    fleet.signal(signal.SIGSTOP, 0)
    fleet.hover("backend", "add", backend(0))
    fleet.signal(signal.SIGCONT, 0)
    fleet.wait_for_voters()
    fleet.kill(0)
    fleet.hover("backend", "add", backend(1))
    assert standings(fleet) == {backend(0): ("active", 1), backend(1): ("active", 1)}

    fleet.kill(1)
    listing = fleet.hover("backend", "list")
    assert "NO QUORUM" in listing and backend(1) in listing
    refused = attempt(fleet, "backend", "add", backend(2))
    assert refused.returncode == 1 and "safe to run this again" in refused.stderr


@pytest.mark.parametrize("balancer", ["running", "silent"])
def test_restoring_an_old_backup_never_takes_the_fleet_back(fleet, balancer):
    if balancer == "running":
        fleet.start_balancers()
        eventually(lambda: all(fleet.read("/v1/status", [node])["balancers"][0]["up"] for node in range(3)))
    fleet.hover("backend", "add", backend(0))
    fleet.hover("backup", fleet.folder / "backup.json")
    fleet.hover("backend", "add", backend(1))
    said = fleet.hover("restore", fleet.folder / "backup.json")
    assert "Restored as version 2." in said or balancer == "silent"  # Then the epoch waits for the next change.
    assert set(standings(fleet)) == {backend(0), backend(1)}


def test_tokens_and_the_certificate_are_replaced_without_a_restart(fleet):
    old = fleet.token
    fleet.hover("token", "add", "deploy", "--role", "write")
    fleet.hover("token", "revoke", "admin")
    fleet.hover("keys", "certificate")
    for process in fleet.processes.values():
        process.send_signal(signal.SIGHUP)
    eventually(lambda: all(fleet.ask(node, "/v1/log", token=old)[0] == 401 for node in range(3)))

    assert attempt(fleet, "backend", "add", backend(0), HOVER_TOKEN=fleet.secret("deploy")).returncode == 0
    assert fleet.hover("log").splitlines()[-1].split()[2] == "deploy"
