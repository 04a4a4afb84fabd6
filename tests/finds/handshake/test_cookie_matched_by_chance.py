"""B10 and B21 (W8). A phone without timestamps is in mid-stream when its backend crashes and is removed. Its numbers
happen to pass for another backend's cookie, as one segment's in millions do; the test picks its port and its answer's
length so that they do. After a SYN flood that backend accepts it, reads its next message, and answers the phone.
A balancer that tracks the connection prevents that. One that has restarted since cannot.

To learn the other backend's cookie, the test begins a handshake there. Unless that is `called_off`, the backend awaits
those very numbers, as a gate must assume of any good cookie once a flood has overrun its overflow."""

import socket

import pytest
from scapy.layers.inet import TCP

from conftest import eventually
from known import known_issue
from record_kit import TRIGGER, ask, bare_syn, change, deliver, phone_at, small_fleet, syn_flood  # noqa: F401
from wire import decoded, packets_in

ADDRESS, ISN, LENGTH = "100.64.16.1", 1_000_000_000, 50
PORTS, LONGEST_ANSWER = range(2000, 30_000), 30_000_000


def answers_in(tap, seconds, isn):
    """The server's first sequence number, by the phone's port."""
    segments = (packet[TCP] for packet in map(decoded, packets_in(tap, seconds)) if TCP in packet)
    return {segment.dport: segment.seq for segment in segments if segment.flags == "SA" and segment.ack == isn + 1}


def cookies_for(wire, ports, isn):
    syn = bare_syn(ADDRESS, 0, wire, isn)
    syn[TCP].options[-1] = ("WScale", 14)  # The phone's own SYN can only lower it.
    with wire.new_tap("phone-no-timestamps") as tap:
        for syn[TCP].sport in ports:
            wire.send(0, syn)
        return answers_in(tap, 0.3, isn)


def port_with_near_cookies(wire):
    """Backend 1's cookie for a first number `LENGTH` later is a little past backend 0's for `ISN`. One port in 143 is
    such, so none of them is once in 10^85. Returns it and both cookies, with backend 0 the only one active."""
    for start in range(0, len(PORTS), 1000):
        ports = PORTS[start:start + 1000]
        wire.activate(1)
        others = cookies_for(wire, ports, ISN + LENGTH)
        wire.activate(0)
        for _ in range(10):  # Backend 1 may keep a port for some seconds.
            owns = cookies_for(wire, [port for port in others if port in ports], ISN)
            for port, own in owns.items():
                if 100 < (others[port] - own) % 2**32 < LONGEST_ANSWER:
                    return port, own, others[port]
            ports = set(others).intersection(ports) - set(owns)
    raise AssertionError("the fleet answered too few SYNs")


def call_off(wire, port, isn):
    """Ends backend 1's handshake, and leaves backend 0 the only one active again."""
    wire.activate(1)
    reset = bare_syn(ADDRESS, port, wire, isn + 1)
    reset[TCP].flags, reset[TCP].options = "R", []
    deliver(wire, reset, reset)
    wire.activate(0)


@TRIGGER
@pytest.mark.parametrize("entry", ["kept", pytest.param("lost", marks=known_issue("Chance")), "called_off"])
def test_a_crashed_backends_phone_is_not_taken_over_in_mid_stream(small_fleet, entry, trigger):  # noqa: F811
    fleet = small_fleet
    with fleet.losing(sent="tcp flags & rst != 0"):  # Or the phone's kernel would call off the handshakes.
        port, cookie, other = port_with_near_cookies(fleet)
        if entry == "called_off":
            call_off(fleet, port, ISN + LENGTH)
        with fleet.new_tap("phone-no-timestamps") as tap:
            [phone] = fleet.dial([phone_at(fleet, port, ISN, timestamps=False)])
            assert answers_in(tap, 0, ISN)[port] == cookie
    size = (other - cookie) % 2**32
    phone.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 32_768)
    phone.sendall(f"blob {size - len('backend:0 .')}".rjust(LENGTH - 1 + (0 if trigger else 1)).encode() + b"\n")
    with phone.makefile("rb") as lines:
        answer = lines.readline()
    assert answer.startswith(b"backend:0 ") and len(answer) == size

    fleet.activate(1)
    syn_flood(fleet, 1, 200_000)
    with fleet.losing(received="tcp flags & rst != 0"):  # Or the backend's heirs would tell the phone first.
        fleet.lab.do("kill", "backend:0")
        change(fleet, op="remove", backends=["10.128.0.1"], force=True)
        if entry != "kept":
            fleet.lab.do("kill", "balancer:0-2")
            eventually(lambda: not fleet.lab.ecmp())
            fleet.lab.do("start", "balancer:0-2")
            eventually(lambda: len(fleet.lab.ecmp()) == 3)
        with fleet.new_tap("phone-no-timestamps") as tap:
            answer = ask(phone, "hello", 6)
            sent = next(packet[TCP] for packet in map(decoded, packets_in(tap)) if b"hello" in bytes(packet))
    assert ((sent.seq, sent.ack) == (ISN + LENGTH + 1, (other + 1) % 2**32)) == trigger
    assert not answer.startswith("backend:1"), f"BROKEN: backend 0's phone was answered by {answer!r} in mid-stream"
