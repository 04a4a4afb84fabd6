"""B21 and C1 (W4). As in test_flood_imitates_phones, but the flood is faster than the gate's notices of SYNs, and has
thousands of addresses. If those are in the phones' own network, nothing tells a phone's SYN from a fake. Nor did the
gate tell them apart if they were in another network from which one handshake has finished."""

import ipaddress
import time

import pytest
from scapy.layers.inet import IP, TCP

from known import known_issue
from line_server import GREETED_PORTS
from record_kit import ALL_BUT_SYNS, TRIGGER, small_fleet, wait_for_all  # noqa: F401
from stress_kit import checksum, ipv4
from wire import decoded, packets_in

PER_SECOND, SECONDS = 5000, 4
FIRST_PORT = 2000
OTHER_PHONES = "100.64.16.0/20"  # Those without timestamps.


def copies_of(syn, network):
    syn[TCP].chksum = 0
    rest, service = bytes(syn[TCP])[2:], ipaddress.ip_address(syn[IP].dst)
    for number in range(PER_SECOND * SECONDS):
        source, tcp = network[number % network.num_addresses], (FIRST_PORT + number).to_bytes(2, "big") + rest
        total = checksum(source.packed + service.packed + bytes([0, 6, 0, len(tcp)]) + tcp)
        yield ipv4(str(source), str(service), tcp[:16] + total + tcp[18:])


@TRIGGER
@pytest.mark.parametrize("network", [pytest.param("198.18.0.0/15", id="elsewhere"),
                                     pytest.param("100.64.0.0/20", id="phones-own", marks=known_issue("Handshakes")),
                                     pytest.param(OTHER_PHONES, id="one-handshake")])
def test_a_phone_whose_ack_was_lost_in_a_spoofed_flood_is_greeted(small_fleet, network, trigger):  # noqa: F811
    fleet = small_fleet
    fleet.activate(0)
    with fleet.new_tap("phone") as tap:
        fleet.calls(1)
        syn = next(packet for packet in map(decoded, packets_in(tap)) if TCP in packet and packet[TCP].flags == "S")
    fakes = list(copies_of(syn, ipaddress.ip_network(network))) if trigger else []
    if network == OTHER_PHONES:
        fleet.calls(1, timestamps=False)
        fleet.lab.exec("phone-no-timestamps", "nft", "table inet deaf { chain in { type filter hook input priority 0; "
                       "policy drop; }; }")
    fleet.lab.exec("phone", "nft", f"add rule inet puppets in tcp dport {FIRST_PORT}-{FIRST_PORT + 25_000} drop")
    phones = fleet.phones(10)
    for phone, port in zip(phones, GREETED_PORTS):
        phone.bind(("", port))

    def flood(packets):
        for number, fake in enumerate(packets):
            fleet.send(0, fake)
            if number % 50 == 0:
                time.sleep(50 / PER_SECOND)

    with fleet.losing(sent=ALL_BUT_SYNS):
        flood(fakes[:len(fakes) // 2])
        fleet.dial(phones)
        flood(fakes[len(fakes) // 2:])
    hung = wait_for_all(phones, 15)
    assert not hung, f"BROKEN: {len(hung)} of {len(phones)} connected phones were not greeted in 15 s"
