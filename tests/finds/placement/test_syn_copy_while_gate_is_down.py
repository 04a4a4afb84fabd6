"""B6, C1. Phones behind a Linux NAT are connected, and their last ACKs are still on the way. Their gate's process dies,
and a copy of each SYN comes. No balancer offers a SYN to a silent gate, so another backend answers with its own cookie.
The NAT follows that number, and the phones are lost though their gate returns. In the control no copy comes."""

import os
import time

import pytest
from scapy.layers.inet import TCP

from balancer_kit import balancer_metric
from clients_kit import TRIGGER, Radio, begin_dialling, fates, own_wire, segments  # noqa: F401
from conftest import eventually
from wire import decoded

from .test_syn_copy_by_another_balancer import carry_syns

PHONES = 10
FOLLOWED_S = 2.7


@TRIGGER
def test_a_copy_of_a_syn_breaks_no_phone_while_its_gate_is_down(fleet, trigger):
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
        began = time.monotonic()
        carry_syns(fleet, tap, syns, via=0)
        fleet.lab.do("undrain", "backend:1")
        with fleet.down("gate", 0):
            eventually(lambda: balancer_metric(fleet, 0, "silent_backends") == 1)
            if trigger:
                for packet in list(sent):
                    if TCP in decoded(packet) and decoded(packet)[TCP].flags == "S":
                        os.write(radio.nat, packet)  # The NAT sees the copy too.
                for syn in syns.values():
                    fleet.send(0, syn)
                if time.monotonic() - began > FOLLOWED_S:
                    pytest.skip("the machine was too busy to send the copies while a balancer knows their SYNs")
    for phone in radio.phones:
        phone.send(b"hello\n")
    seen = fates(radio.phones, 15)
    assert seen["answered"] == PHONES, f"BROKEN: {PHONES} phones connected and spoke, and 15 s later: {seen}"
