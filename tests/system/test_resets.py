"""A phone whose connection is gone is told so at its next packet, and no other phone is."""

import contextlib
import select
import socket
import struct
import time
from concurrent.futures import ThreadPoolExecutor
from ipaddress import ip_address

import pytest

from wire import PHONES, TIMESTAMPS, chatter, packets_in, shared_wire  # noqa: F401

RST, ACK = 0x04, 0x10


def speak(calls):
    for call in calls:
        call.say("anyone there?")


def are_reset_when_they_speak(calls):
    speak(calls)
    return all(call.is_reset() for call in calls)


def numbers_seen(taps, service_port):
    """The numbers that phones acknowledged, and those of the RSTs that they got, each with its phone's address."""
    awaited, resets = set(), set()
    for packet in (packet for tap in taps for packet in packets_in(tap, 0.5)):
        if packet[0] == 0x45 and packet[9] == socket.IPPROTO_TCP:
            source, destination, tcp = packet[12:16], packet[16:20], packet[20:]
        elif packet[0] >> 4 == 6 and packet[6] == socket.IPPROTO_TCP:
            source, destination, tcp = packet[8:24], packet[24:40], packet[40:]
        else:
            continue
        from_port, to_port, seq, ack, flags = struct.unpack_from("!HHIIxB", tcp)
        if to_port == service_port and flags & ACK:
            awaited.add((str(ip_address(source)), from_port, ack))
        elif from_port == service_port and flags & RST:
            resets.add((str(ip_address(destination)), to_port, seq))
    return awaited, resets


def test_segments_that_race_an_abort_draw_no_wrong_reset(wire):
    """One may meet the listener, whose RST must then be the abort's twin. It runs before heirs have anyone to tell."""
    wire.activate(0)
    bystanders, calls = wire.mixed_calls(2), wire.mixed_calls(50)
    aborted = {(str(ip_address(address)), port)
               for address, port, *_ in (call.connection.getsockname() for call in calls)}
    taps = [wire.new_tap(node) for node in PHONES.values()]

    def abort_under_traffic(call):
        call.connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        call.say("abort")
        with contextlib.suppress(ConnectionError):
            for _ in range(100_000):
                call.connection.send(b"y")
            assert call.is_reset()

    with chatter(bystanders), ThreadPoolExecutor(4) as pool:
        list(pool.map(abort_under_traffic, calls))
    awaited, resets = numbers_seen(taps, wire.port)
    for tap in taps:
        tap.close()
    assert resets == {number for number in awaited if number[:2] in aborted}
    assert len(resets) == len(calls)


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
