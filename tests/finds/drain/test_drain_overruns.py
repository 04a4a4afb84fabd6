"""B9 (W6). A drain's deadline passes, and its connections stay open: for a whole new deadline, if the gate loses its
folder while the balancers and controllers restart; and for ever, on a backend that was cut off from the start of its
removal to the end. Without a quorum a drain must run over (P6), and end once there is one."""

import time

import pytest

from conftest import eventually
from record_kit import TRIGGER, small_fleet  # noqa: F401


def held(wire, phones):
    return sum(bool(owners) for owners in wire.accepted(phones))


@pytest.fixture
def phones(small_fleet):  # noqa: F811
    small_fleet.activate(0)
    calls = small_fleet.mixed_calls(5)
    small_fleet.activate(0, 1)
    return [call.connection for call in calls]


def drain(wire, verb, seconds):
    wire.lab.hover("backend", verb, "10.128.0.1", "--deadline-s", seconds)
    return time.monotonic() + seconds


def check_ended(wire, phones, due, slack_s):
    while held(wire, phones) and time.monotonic() < due + slack_s:
        time.sleep(0.5)
    assert not (left := held(wire, phones)), f"BROKEN: {left} of {len(phones)} are open {slack_s} s past their end"


@TRIGGER
def test_a_drain_waits_for_a_quorum_and_then_ends(small_fleet, phones, trigger):  # noqa: F811
    deadline = drain(small_fleet, "drain", 4)
    small_fleet.lab.do("kill", "control:0-1" if trigger else "control:0")
    if trigger:
        time.sleep(12)
        assert held(small_fleet, phones) == len(phones)
        small_fleet.lab.do("start", "control:0-1")
        deadline = time.monotonic()
    check_ended(small_fleet, phones, deadline, 15)


@TRIGGER
def test_a_drain_ends_on_time_though_every_node_restarts(small_fleet, phones, trigger):  # noqa: F811
    deadline = drain(small_fleet, "drain", 25)
    time.sleep(20)
    for action in "kill", "start":
        for nodes in "control:0-2", "balancer:0-2":
            small_fleet.lab.do(action, nodes)
        small_fleet.lab.do(action, "gate:0", *(["disk=empty"] if trigger else []))
    check_ended(small_fleet, phones, deadline, 15)


@TRIGGER
def test_a_backend_that_was_cut_off_during_its_removal_closes_its_sockets_afterwards(
        small_fleet, phones, trigger):  # noqa: F811
    if trigger:
        small_fleet.lab.do("partition", "backend:0", "from=control:0-2,balancer:0-2", "for_s=25")
    healed = time.monotonic() + 25
    drain(small_fleet, "remove", 2)
    eventually(lambda: len(small_fleet.lab.hover("backend", "list")["backends"]) == 2, 24)
    check_ended(small_fleet, phones, healed, 15)
