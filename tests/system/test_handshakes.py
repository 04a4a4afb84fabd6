"""Handshakes that go wrong on the way, between the kernel's TCP at both ends."""

import socket
import struct
import time

import pytest
from scapy.layers.inet import TCP

from conftest import eventually
from line_server import GREETED_PORTS
from wire import BALANCERS, FAMILIES, PHONES, TIMESTAMPS, Call, decoded, packets_in, port_of, shared_wire  # noqa: F401

TCP_REPAIR, TCP_REPAIR_QUEUE, TCP_QUEUE_SEQ, TCP_SEND_QUEUE = 19, 20, 21, 2
FIRST_SEQ = 1_000_000_000


def start_at(phone, seq):
    """Chooses the sequence number of its SYN."""
    for option, value in (TCP_REPAIR, 1), (TCP_REPAIR_QUEUE, TCP_SEND_QUEUE), (TCP_QUEUE_SEQ, seq), (TCP_REPAIR, 0):
        phone.setsockopt(socket.IPPROTO_TCP, option, value)
    return phone


def vanish(call):
    """Its kernel forgets the connection, and tells nobody."""
    call.connection.setsockopt(socket.IPPROTO_TCP, TCP_REPAIR, 1)
    call.close()


def test_a_second_segment_that_comes_first_costs_no_bytes(wire):
    phones = [start_at(phone, FIRST_SEQ) for phone in wire.mixed_phones(2)]
    with wire.losing(sent=f"tcp sequence {FIRST_SEQ + 1}"):
        for phone in wire.dial(phones):
            phone.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            phone.sendall(b"first\n")
            phone.sendall(b"second\n")
        time.sleep(0.3)
    for lines in (phone.makefile("r") for phone in phones):
        assert [lines.readline().split()[1] for _ in range(2)] == ["first", "second"]


@pytest.mark.parametrize("bare", [False, True], ids=["as-negotiated", "bare"])
def test_a_keepalive_that_comes_first_opens_the_connection(wire, bare):
    """An iPhone's keepalive has no timestamp, whatever was negotiated."""
    phones = [start_at(phone, FIRST_SEQ) for phone in wire.mixed_phones(2)]
    wire.lab.exec("phone", "nft", "table inet bare { chain out { type filter hook output priority 0; "
                  f"tcp sequence {FIRST_SEQ} tcp flags == ack {'reset tcp option timestamp' * bare}; }}; }}")
    try:
        with wire.losing(sent=f"tcp sequence {FIRST_SEQ + 1}"):
            for phone in wire.dial(phones):
                phone.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, 1)
                phone.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPINTVL, 1)
                phone.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
            eventually(lambda: all(wire.accepted(phones)), patience_s=8)
    finally:
        wire.lab.exec("phone", "nft", "delete table inet bare")
    options = [Call(phone).ask("options")[1] for phone in phones]
    assert options == (["sack,wscale"] * 2 + ["timestamps,sack,wscale"] * 2) * 2


@pytest.mark.parametrize("gate_restarts", [False, True], ids=["gate-runs", "gate-restarts"])
def test_a_server_that_speaks_first_is_heard_though_the_ack_was_lost(wire, gate_restarts):
    wire.activate(0)
    phones = wire.mixed_phones(2)
    for phone, port in zip(phones, GREETED_PORTS[50 * gate_restarts:]):
        phone.bind(("", port))
    with wire.losing(sent="tcp flags & syn == 0"):
        wire.dial(phones)
        if gate_restarts:
            time.sleep(0.3)  # So that the old process has read of them.
            wire.restart("gate", 0)
        assert not any(wire.accepted(phones))
    assert {phone.recv(100).split()[1] for phone in phones} == {b"welcome"}


@FAMILIES
@TIMESTAMPS
@pytest.mark.parametrize("ending", ["phone-closes", "phone-aborts", "close", "abort"])
def test_a_copy_of_the_first_segment_after_the_end_is_not_delivered_again(wire, tmp_path, ipv6, timestamps, ending):
    tap, notes = wire.new_tap(PHONES[timestamps]), tmp_path / "notes"
    [phone] = wire.dial(wire.phones(1, ipv6, timestamps))
    port = port_of(phone)
    phone.sendall(f"note {notes}\n".encode())
    backend = phone.recv(1000).split()[0].decode()
    _, *copies = [packet for packet in map(decoded, packets_in(tap)) if TCP in packet and packet[TCP].sport == port]
    if ending == "phone-aborts":
        phone.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    elif ending != "phone-closes":
        phone.sendall(f"{ending}\n".encode())
        eventually(lambda: wire.accepted([phone]) == [[]])
    phone.close()
    eventually(lambda: not wire.lab.sh(backend, f"ss -Htn dport = {port}"))

    for packet in copies:
        for via in range(BALANCERS):
            wire.send(via, packet)
    time.sleep(0.3)
    assert any(b"note" in bytes(packet) for packet in copies)
    assert notes.read_text() == backend + "\n"


@FAMILIES
@TIMESTAMPS
@pytest.mark.parametrize("step", [-100_000_000, 100_000_000], ids=["earlier-number", "later-number"])
@pytest.mark.parametrize("remnant, rfc1337", [("established", 0), ("time-wait", 0), ("time-wait", 1)])
def test_a_nat_may_give_an_address_and_port_to_another_phone(wire, ipv6, timestamps, step, remnant, rfc1337):
    first, second = wire.phones(2, ipv6, timestamps)
    first.bind(("", 0))  # Or it might share its port with a call to another address, which would keep the second out.
    old = Call(*wire.dial([start_at(first, FIRST_SEQ)]))
    port = port_of(first)
    if remnant == "established":
        assert old.works()
        vanish(old)
    else:
        assert old.ask("close") and old.lines.read() == ""
        old.close()
    eventually(lambda: wire.lab.sh(old.backend, f"ss -Htn state {remnant} dport = {port}"))

    with wire.setting("net.ipv4.tcp_rfc1337", rfc1337):
        second.bind(("", port))
        new = Call(*wire.dial([start_at(second, FIRST_SEQ + step)]))
    assert new.backend == old.backend and new.works()
