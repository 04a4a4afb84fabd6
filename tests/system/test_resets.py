"""A phone whose connection is gone is told so at its next packet, and no other phone is."""

import contextlib
import select
import socket
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from conftest import eventually
from wire import TIMESTAMPS, chatter, shared_wire  # noqa: F401


def speak(calls):
    for call in calls:
        call.say("anyone there?")


def are_reset_when_they_speak(calls):
    speak(calls)
    return all(call.is_reset() for call in calls)


@pytest.mark.parametrize("meanwhile", ["nothing", "rehash", "new gate"])
def test_a_phone_that_missed_its_reset_gets_another(wire, meanwhile):
    wire.activate(0)
    calls = wire.mixed_calls(5)
    with wire.losing(received="meta l4proto tcp"):
        wire.lab.sh("backend:0", "ss -K -t state established sport = $HOVER_PORT")
        time.sleep(2)  # Balancers have heard since.
    assert not select.select([call.connection for call in calls], [], [], 0)[0]
    if meanwhile == "rehash":
        wire.lab.do("rehash")
    elif meanwhile == "new gate":
        wire.restart("gate", 0, disk="empty")
    assert are_reset_when_they_speak(calls)


@TIMESTAMPS
@pytest.mark.parametrize("rehash", [False, True], ids=["same-balancer", "rehashed"])
def test_the_phones_of_a_backend_that_rebooted_are_reset(wire, timestamps, rehash):
    wire.activate(0, 1)
    calls = wire.calls(15, False, timestamps) + wire.calls(15, True, timestamps)
    time.sleep(1)  # A gate writes down what it has opened a little later.
    with chatter([call for call in calls if call.backend != "backend:0"]):
        lost = [call for call in calls if call.backend == "backend:0"]
        with wire.losing_resets():
            wire.restart("backend", 0)
            if rehash:
                wire.lab.do("rehash")
            speak(lost)
        assert lost and all(call.is_reset() for call in lost)


def test_a_stamp_is_enough_for_a_backend_that_lost_its_disk_to_reset_its_phones(wire):
    wire.activate(0)
    calls = wire.calls(10) + wire.calls(10, ipv6=True)
    with wire.losing_resets():
        wire.restart("backend", 0, disk="empty")
        wire.lab.do("rehash")
        speak(calls)
    assert all(call.is_reset() for call in calls)


def test_the_labs_crash_of_a_host_is_silent(wire):
    wire.activate(0)
    [call] = wire.calls(1)
    wire.lab.do("pause", "backend:0")
    call.say("unread, so the server's death draws a RST")
    with wire.down("backend", 0):
        assert not select.select([call.connection], [], [], 1)[0]


def test_segments_that_race_an_abort_never_reach_the_listener(wire):
    """The kernel would answer each with a RST, though it cannot know that nobody else owns the connection."""
    wire.activate(0)
    bystanders, calls = wire.mixed_calls(2), wire.mixed_calls(50)
    before = wire.counter("backend:0", "TcpOutRsts")

    def abort_under_traffic(call):
        call.connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        call.say("abort")
        with contextlib.suppress(ConnectionError):
            for _ in range(100_000):
                call.connection.send(b"y")
            assert call.is_reset()

    with chatter(bystanders), ThreadPoolExecutor(4) as pool:
        list(pool.map(abort_under_traffic, calls))
    eventually(lambda: wire.counter("backend:0", "TcpOutRsts") >= before + len(calls))
    assert wire.counter("backend:0", "TcpOutRsts") == before + len(calls)
