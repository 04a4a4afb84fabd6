"""With nobody awake, a dead backend is found out, its clients are reset, and it returns when it serves again."""

import time

import pytest

from conftest import BIN, eventually
from test_dead_backend import FIRST, assert_all_are_reset, calls_on, members, told
from wire import wired_lab

pytestmark = pytest.mark.slow


@pytest.fixture
def fleet(tmp_path):
    with wired_lab(tmp_path / "lab") as wire:
        yield wire


def silence(fleet):
    return fleet.lab.hover("status")["silence"]


def set_witness(fleet, script):
    """The lab gives this file to each controller that starts."""
    path = fleet.lab.dir / "witness"
    new = path.with_suffix(".new")
    new.write_text(f'#!/bin/sh\necho "$1" >> "$0.asked"\n{script}\n')
    new.chmod(0o755)
    new.rename(path)
    path.with_suffix(".asked").write_text("")


def asked(fleet):
    return (fleet.lab.dir / "witness.asked").read_text().split()


def test_only_a_witness_that_says_off_evicts_and_the_backend_returns_whatever_apply_does(fleet, tmp_path):
    set_witness(fleet, "echo suspended")
    fleet.lab.do("kill", "control:all")
    fleet.lab.do("start", "control:all")
    eventually(lambda: not fleet.lab.exec("operator", "hover", "backend", "undrain", FIRST, check=False).returncode)
    calls = calls_on(fleet, 0)
    fleet.activate(0, 1)
    listed = tmp_path / "backends.toml"
    listed.write_text("".join(f'[[backend]]\naddress = "{address}"\n' for address in members(fleet)))
    fleet.lab.do("kill", "backend:0")

    for script in "echo suspended", "echo off; exit 1", "echo off; echo on", "true", "echo off; exec sleep 60":
        set_witness(fleet, script)
        eventually(lambda: asked(fleet), 40)
        time.sleep(1)
        assert set(asked(fleet)) == {FIRST}
        assert FIRST in members(fleet) and told(calls) == 0, script
    waiting = silence(fleet)
    assert waiting["backends"] == [FIRST] and waiting["waiting_clients"] >= len(calls)
    assert (waiting["hold"], waiting["witness"]) == ("off", True)
    assert f"run: hover backend remove --force {FIRST}\n" in fleet.lab.sh("operator", "hover status")

    set_witness(fleet, "echo Off")
    eventually(lambda: FIRST not in members(fleet), 45)
    assert fleet.lab.hover("apply", listed)["count"] == 0
    assert_all_are_reset(calls)
    assert silence(fleet)["evicted"] == [FIRST]

    set_witness(fleet, "echo on")
    fleet.lab.do("start", "backend:0")
    eventually(lambda: FIRST in members(fleet))
    assert [entry["who"] for entry in fleet.lab.hover("log")["log"] if entry["op"] == "remove"] == ["witness"]
    assert all(call.works() for call in calls_on(fleet, 0))


def test_a_witness_that_is_no_program_stops_the_controller_at_once(fleet):
    done = fleet.lab.exec("operator", BIN / "hover", "controller", "--address", fleet.lab.address("control:0"),
                          "--witness", "ipmitool power status", check=False)
    assert done.returncode != 0 and "--witness" in done.stderr, done.stderr


def test_a_backend_that_was_evicted_while_cut_off_returns_once_it_has_closed_what_it_held(fleet):
    fleet.lab.hover("settings", "--evict-silent-after-s", "5")
    calls = calls_on(fleet, 0)
    fleet.activate(0, 1)
    rules = f"type filter hook prerouting priority 0; ip saddr {FIRST} drop; ip daddr {FIRST} drop"
    fleet.lab.exec("router:0", "nft", f"table ip away {{ chain on {{ {rules}; }}; }}")
    assert_all_are_reset(calls)
    fleet.lab.exec("router:0", "nft", "delete table ip away")
    eventually(lambda: FIRST in members(fleet), 40)
    assert fleet.lab.sh("backend:0", "ss -Htn state established sport = $HOVER_PORT") == ""
    calls = calls_on(fleet, 0)
    time.sleep(4)  # Any permit has lapsed.
    assert all(call.works() for call in calls)


ZONES = """
duration_s = 24
fleet = {{balancers = 3, backends = 5, zones = 3, settings = "--evict-silent-after-s 5"}}
traffic = {{connections = 600, packets_per_s = 0, idle_share = 1}}
limits = {{offline_ms = 20_000}}
event = [{{at_s = 1, target = "zone:1", {}}}]
"""


def test_a_zone_of_two_fifths_is_evicted_if_it_is_dead(run_scenario):
    report = run_scenario(ZONES.format('do = "crash"'))
    assert report["ok"] and report["offline_ms"]["phones"] > 200, report["output"]


def test_it_is_not_if_its_balancer_still_gets_clients_packets(run_scenario):
    report = run_scenario(ZONES.format('do = "partition", from = ["zone:0", "zone:2"], for_s = 18'))
    assert report["ok"], report["output"]
