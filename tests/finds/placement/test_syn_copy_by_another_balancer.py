"""B6, C1. Phones behind a Linux NAT are connected, and their last ACKs are still on the way, so no gate claims them.
Another backend is undrained, and a copy of each SYN comes by a balancer that did not see the first. The new backend
answers some with its own cookie. The NAT follows that number, and nothing that those phones send gets through."""

import os

from scapy.layers.inet import TCP

from clients_kit import TRIGGER, Radio, begin_dialling, fates, own_wire, segments  # noqa: F401
from conftest import eventually
from wire import decoded

PHONES = 30


def carry_syns(wire, tap, syns, via):
    """Sends each by that balancer until it is answered."""
    waiting = dict(syns)

    def all_answered():
        for syn in waiting.values():
            wire.send(via, syn)
        for packet in segments(tap, 0.2):
            if packet[TCP].flags == "SA":
                waiting.pop(packet[TCP].dport, None)
        return not waiting

    list(segments(tap))
    eventually(all_answered)


def have_polled_since(wire, syn):
    """Whether every balancer knows that some gate has answered a SYN in this one's bucket."""
    [flow] = wire.lab.hover("explain", f"{syn.src}:{syn[TCP].sport}")["flows"]
    return all(balancer["claimants"] for balancer in flow["balancers"])


@TRIGGER
def test_a_copy_of_a_syn_by_another_balancer_breaks_no_phone_behind_a_nat(fleet, trigger):
    fleet.activate(0)
    radio, tap, syns, sent = Radio(fleet, PHONES), fleet.new_tap("phone"), {}, []
    radio.loses = lambda packet, upward: sent.append(packet) if upward else None

    def all_dialled():
        for packet in segments(tap):
            if packet[TCP].flags == "S" and packet.src.startswith("100.64."):
                del packet[TCP].chksum
                syns[packet[TCP].sport] = packet
        return len(syns) == PHONES

    with fleet.losing(sent=f"tcp dport {fleet.port}"):
        begin_dialling(fleet, radio.phones)
        eventually(all_dialled)
        carry_syns(fleet, tap, syns, via=0)
        eventually(lambda: have_polled_since(fleet, [*syns.values()][-1]))
        if trigger:
            fleet.lab.do("undrain", "backend:1")
            unseen = {"backend:1"}
            eventually(lambda: unseen.discard(fleet.puppet().connect(via=1)) or not unseen)
        for packet in list(sent):
            if TCP in decoded(packet) and decoded(packet)[TCP].flags == "S":
                os.write(radio.nat, packet)  # The NAT sees the copy too.
        carry_syns(fleet, tap, syns, via=1)
    for phone in radio.phones:
        phone.send(b"hello\n")
    seen = fates(radio.phones, 20)
    assert seen["answered"] == PHONES, f"BROKEN: {PHONES} phones connected and spoke, and 20 s later: {seen}"
