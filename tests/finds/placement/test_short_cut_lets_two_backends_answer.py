"""B6, C1. Phones behind a Linux NAT have a round trip of 2.4 s, so each repeats its SYN. Between the two
copies one backend is cut off for 3 s, or its gate's process and a balancer die. The backend stays up.
Another backend answers the second copy. The NAT
follows that answer and the phone the first: `connect` returns, and nothing that the phone sends gets through."""

import collections
import time

import pytest
from scapy.layers.inet import IP, TCP

from clients_kit import Radio, begin_dialling, connected, fates
from conftest import eventually
from stream_kit import TRIGGER, fleet  # noqa: F401
PHONES = 90
FAULTS = {
    "cut": [("partition", "backend:0", "from=balancer:0-2", "for_s=3")],
    "gate_and_balancer": [("kill", "gate:0", "for_s=4"), ("crash", "balancer:0")],
}


@TRIGGER
@pytest.mark.parametrize("fault", FAULTS)
def test_a_fault_during_a_handshake_breaks_no_phone_behind_a_nat(fleet, fault, trigger):  # noqa: F811
    radio, answers = Radio(fleet, PHONES, delay_s=1.2), []
    radio.loses = lambda packet, upward: None if upward else answers.append(packet)
    time.sleep(1)
    begin_dialling(fleet, radio.phones)
    eventually(lambda: len(answers) >= PHONES)
    for event in FAULTS[fault] if trigger else []:
        fleet.lab.do(*event)
    assert len(connected(radio.phones, 10, b"hello\n")) == PHONES
    seen, numbers = fates(radio.phones, 15), collections.defaultdict(set)
    for packet in map(IP, answers):
        if TCP in packet and packet[TCP].flags == "SA":
            numbers[packet[TCP].dport].add(packet[TCP].seq)
    print(sum(len(each) > 1 for each in numbers.values()), "were answered twice:", seen)
    assert seen["answered"] == PHONES, f"BROKEN: {PHONES} phones connected and spoke, and 15 s later: {seen}"
