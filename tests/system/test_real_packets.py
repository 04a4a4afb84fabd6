"""Packets that a plain 5-tuple balancer gets wrong. Each is sent to balancers that have never seen its connection."""

import pytest
from scapy.layers.inet import ICMP, IP, TCP, IPOption_NOP, IPOption_RR, fragment
from scapy.layers.inet6 import (ICMPv6PacketTooBig, IPv6, IPv6ExtHdrDestOpt, IPv6ExtHdrFragment, IPv6ExtHdrHopByHop,
                                fragment6)

from puppet import data_of
from wire import BALANCERS, FAMILIES, PHONES, TIMESTAMPS, decoded, shared_wire  # noqa: F401

SMALL_MTU = 1280


def too_big(phone, segment):
    """What a router on the way to the phone says about `segment`. It comes from that router's own address."""
    if phone.ipv6:
        return IPv6(src="2001:db8:7::1", dst=phone.service) / ICMPv6PacketTooBig(mtu=SMALL_MTU) / bytes(segment)[:1232]
    quoted = bytes(segment)[:28]  # The least that RFC 792 allows.
    return IP(src="192.0.2.1", dst=phone.service) / ICMP(type=3, code=4, nexthopmtu=SMALL_MTU) / quoted


def request_a_blob(phone):
    phone.connect(via=0)
    first = phone.next_data(lambda: phone.send(0, "PA", b"blob 4000\n"))
    phone.seq += len(b"blob 4000\n")
    assert len(first) > SMALL_MTU
    return first


def pieces_of(phone, segment):
    if phone.ipv6:
        return fragment6(phone.ip() / IPv6ExtHdrFragment(id=segment.seq) / segment, 400)
    return fragment(phone.ip(id=segment.seq % 65536) / segment, 400)


@FAMILIES
@TIMESTAMPS
def test_each_packet_may_pass_a_different_balancer(wire, ipv6, timestamps):
    phone = wire.puppet(ipv6, timestamps)
    phone.believe(phone.syn(via=0))
    phone.send(via=1)
    assert len({phone.ask(via) for via in (2, 1, 0)}) == 1


@FAMILIES
@pytest.mark.parametrize("via", range(BALANCERS))
def test_too_big_reaches_the_backend_from_any_balancer(wire, ipv6, via):
    phone = wire.puppet(ipv6)
    first = request_a_blob(phone)
    smaller = phone.until(lambda segment: segment[TCP].seq == phone.ack and data_of(segment)
                          and len(segment) <= SMALL_MTU, lambda: wire.send(via, too_big(phone, first)))
    assert phone.read_line(0, smaller)[1] == "x" * 4000


@FAMILIES
def test_too_big_about_a_segment_never_sent_changes_nothing(wire, ipv6):
    phone = wire.puppet(ipv6)
    forged = request_a_blob(phone)
    forged[TCP].seq ^= 1 << 30
    for via in range(BALANCERS):
        wire.send(via, too_big(phone, forged))
    assert len(phone.next_data()) > SMALL_MTU


@FAMILIES
@TIMESTAMPS
def test_a_megabyte_passes_each_way_on_a_1500_byte_network(wire, ipv6, timestamps):
    [call] = wire.calls(1, ipv6, timestamps)
    assert call.ask("y" * 1_000_000) == (call.backend, "y" * 1_000_000)
    for node in PHONES[timestamps], call.backend:
        assert [wire.counter(node, name) for name in ("TcpInCsumErrors", "IpInHdrErrors")] == [0, 0]


@FAMILIES
def test_a_full_size_packet_passes_though_it_ignores_the_mss(wire, ipv6):
    phone = wire.puppet(ipv6)
    backend = phone.connect(via=0)
    line = "y" * (1500 - len(phone.ip() / phone.tcp()) - 1)
    assert [phone.ask(via, line) for via in (0, 1)] == [(backend, line)] * 2


@FAMILIES
@pytest.mark.parametrize("order, balancers", [(1, [0]), (-1, [1]), (1, [1, 2]), (-1, [0, 1, 2])],
                         ids=["in-order", "reversed", "two-balancers", "reversed-at-three"])
def test_fragments_find_their_backend(wire, ipv6, order, balancers):
    phone = wire.puppet(ipv6)
    backend = phone.connect(via=0)

    def send(segment):
        for index, piece in enumerate(pieces_of(phone, segment)[::order]):
            wire.send(balancers[index % len(balancers)], piece)

    assert phone.ask(0, "y" * 1000, send) == (backend, "y" * 1000)


@FAMILIES
def test_a_handshake_can_end_in_fragments(wire, ipv6):
    phone = wire.puppet(ipv6)
    phone.believe(phone.syn(via=0))
    answer = phone.ask(0, "y" * 1000, lambda segment: [wire.send(1, piece) for piece in pieces_of(phone, segment)])
    assert answer[1] == "y" * 1000


@FAMILIES
def test_a_syn_with_a_wrong_checksum_is_not_answered(wire, ipv6):
    phone = wire.puppet(ipv6)
    syn = decoded(bytes(phone.ip() / phone.tcp("S")))
    syn[TCP].chksum ^= 0x0101
    wire.send(0, syn)
    assert not list(phone.receive(0.5))
    assert phone.connect(via=0)


@FAMILIES
def test_ip_options_and_extension_headers_are_skipped(wire, ipv6):
    phone = wire.puppet(ipv6)
    if ipv6:
        header = phone.ip() / IPv6ExtHdrHopByHop() / IPv6ExtHdrDestOpt()
    else:
        header = phone.ip(options=[IPOption_NOP(), IPOption_RR(routers=["0.0.0.0"] * 4)])
    phone.ip = lambda: header
    backend = phone.connect(via=0)
    assert phone.ask(via=1) == (backend, "hello")


@FAMILIES
def test_fast_open_is_never_negotiated(wire, ipv6):
    wire.on_backends("sysctl net.ipv4.tcp_fastopen=3")
    phone = wire.puppet(ipv6)
    syn_ack = phone.syn(via=0, options=[(34, b"")], data=b"early\n")
    assert not {"TFO", 34, 254} & dict(syn_ack[TCP].options).keys()
    assert syn_ack[TCP].ack == phone.syn_seq + 1
    phone.believe(syn_ack)
    assert phone.ask(via=1)[1] == "hello"
