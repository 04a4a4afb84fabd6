"""Real phones in a SYN flood, on one backend."""

import contextlib
import select
import time

import pytest
from scapy.layers.inet import TCP

from conftest import eventually
from wire import PHONES, Call, decoded, packets_in, shared_xdp_wire  # noqa: F401

ALL_BUT_SYNS = "tcp flags & syn == 0"


@contextlib.contextmanager
def flood(wire, flows, seconds):
    """The body runs once the flood has filled a listener's queue, and is followed by the rest of it."""
    wire.lab.do("flood", "kind=syn", f"flows={flows}", f"for_s={seconds}")
    end = time.monotonic() + seconds
    time.sleep(1)
    yield
    time.sleep(max(0, end - time.monotonic()))


def packets_on_link(wire):
    """How many backend 0 has received and sent."""
    text = wire.lab.sh("backend:0", "grep eth0 /proc/net/dev").split()
    return int(text[2]), int(text[10])


def test_a_fake_syn_draws_about_one_packet(wire):
    wire.activate(0)
    before = packets_on_link(wire)
    with flood(wire, 100_000, 4):
        pass
    time.sleep(8)  # Linux would have repeated its SYN-ACKs three times.
    received, sent = (now - then for now, then in zip(packets_on_link(wire), before))
    assert received > 20_000
    assert 0.9 < sent / received < 1.1


@pytest.mark.parametrize("disk", ["kept", "empty"])
def test_a_phone_whose_ack_was_lost_outlives_its_gate(wire, disk):
    wire.activate(0)
    phones = wire.mixed_phones(10)
    with flood(wire, 10_000, 3), wire.losing(sent=ALL_BUT_SYNS):
        wire.dial(phones)
        wire.restart("gate", 0, disk)
    assert {Call(phone).backend for phone in phones} == {"backend:0"}


def test_a_flood_makes_no_gate_forget_a_real_handshake(wire):
    wire.activate(0)
    phones = wire.mixed_phones(10)
    with wire.losing(sent=ALL_BUT_SYNS), flood(wire, 400_000, 8):
        wire.dial(phones)
    wire.lab.do("rehash")
    assert {Call(phone).backend for phone in phones} == {"backend:0"}


def first_cookies(taps, phones):
    """Waits until each phone has been sent a SYN-ACK, and returns the first one's number for each."""
    ends, cookies = {phone.getsockname()[:2] for phone in phones}, {}

    def all_answered():
        for packet in (decoded(data) for tap in taps for data in packets_in(tap)):
            if TCP in packet and packet[TCP].flags.S and (packet.dst, packet[TCP].dport) in ends:
                cookies.setdefault((packet.dst, packet[TCP].dport), packet[TCP].seq)
        return len(cookies) == len(ends)

    eventually(all_answered)
    return set(cookies.values())


def connected(phones):
    return select.select([], phones, [], 0)[1]


def test_a_syn_that_two_backends_answered_is_accepted_by_one(wire):
    """The phone's first bytes come when the table names the other backend, and the right gate cannot be asked."""
    wire.activate(0, 1)
    phones = wire.mixed_phones(10)

    def prefer(backend):
        wire.lab.do("weight", f"backend:{backend}", "weight=1000")
        wire.lab.do("weight", f"backend:{1 - backend}", "weight=1")
        time.sleep(0.4)

    with flood(wire, 56_000, 14):
        prefer(1)
        time.sleep(1)
        prefer(0)
        taps = [wire.new_tap(node) for node in PHONES.values()]
        with wire.losing(received="tcp flags & syn == syn"):
            for phone in phones:
                phone.setblocking(False)
                phone.connect_ex(wire.service_for(phone))
            # A SYN's copies follow it for some seconds. So its first answer stays lost until another backend's comes.
            lost = ", ".join(map(str, first_cookies(taps, phones)))
            for node in PHONES.values():
                wire.lab.exec(node, "nft", f"insert rule netdev loss ingress tcp sequence != {{ {lost} }} accept")
            prefer(1)
            eventually(lambda: len(connected(phones)) > len(phones) / 2, 30)
        eventually(lambda: len(connected(phones)) == len(phones), 30)
        owners = eventually(lambda: all(found := wire.accepted(phones)) and found)
        assert ["backend:1"] in owners

        prefer(0)
        wire.lab.do("rehash")
        wire.lab.do("pause", "gate:1", "for_s=2")
        for phone in phones:
            phone.settimeout(15)
            phone.sendall(b"hello\n")
        assert [[phone.recv(100).decode().split()[0]] for phone in phones] == owners == wire.accepted(phones)
    wire.lab.do("weight", "backend:0", "weight=1")
