"""B21 and C1 (W4). As in test_flood_leaves_phones_unaccepted, but the fake SYNs carry the same options as the phones'.
The gate cannot tell them apart, and its budget for repeated SYN-ACKs reaches the phones only after minutes."""

import time

from scapy.layers.inet import IP, TCP

from line_server import GREETED_PORTS
from record_kit import ALL_BUT_SYNS, TRIGGER, fleet, small_fleet, wait_for_all  # noqa: F401
from wire import decoded, packets_in


def copies_of(syn, address):
    del syn[IP].chksum, syn[TCP].chksum
    syn[IP].src = address
    return [bytes(syn) for syn[TCP].sport in range(2000, 4000)]


@TRIGGER
def test_a_phone_whose_ack_was_lost_among_its_likenesses_is_greeted(fleet, trigger):  # noqa: F811
    fleet.activate(0)
    with fleet.new_tap("phone") as tap:
        fleet.calls(1)
        syn = next(packet for packet in map(decoded, packets_in(tap)) if TCP in packet and packet[TCP].flags == "S")
    before, after = (copies_of(syn, address) if trigger else [] for address in ("100.64.1.200", "100.64.1.201"))
    phones = fleet.phones(10)
    for phone, port in zip(phones, GREETED_PORTS):
        phone.bind(("", port))

    def flood(fakes):
        for fake in fakes:
            fleet.send(0, fake)
            time.sleep(0.001)

    with fleet.losing(sent=ALL_BUT_SYNS, received="ip daddr 100.64.1.200/31"):
        flood(before)
        fleet.dial(phones)
        flood(after)
    with fleet.losing(received="ip daddr 100.64.1.200/31"):
        hung = wait_for_all(phones, 36)
    assert not hung, f"BROKEN: {len(hung)} of {len(phones)} connected phones were not greeted in 36 s"
