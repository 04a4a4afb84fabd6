"""B3, C1. Phones behind a Linux NAT have a round trip of 2.8 s. Backend 0 is at its cap, so it passes their SYNs on to
backend 1. A balancer's process restarts, and backend 0's own phones hang up. Its gate takes the SYNs' copies from that
balancer for ones that found no other backend, and answers them too. The NAT follows that answer and the phone the
first. The operator changes nothing. The control leaves the restart out."""

import time

from calls_kit import TRIGGER, fleet  # noqa: F401
from clients_kit import Radio, begin_dialling, connected, fates
from conftest import eventually

PHONES, CAP = 120, 100


@TRIGGER
def test_a_balancers_restart_breaks_no_phone_whose_syn_was_passed_on(fleet, trigger):  # noqa: F811
    fleet.activate(0)
    fleet.lab.hover("backend", "add", "10.128.0.1", "--max-connections", CAP)
    filling = fleet.calls(CAP - 10)
    fleet.lab.do("undrain", "backend:1")
    time.sleep(1)
    filling += fleet.calls(60)
    radio, answered = Radio(fleet, PHONES, delay_s=1.4), set()
    radio.loses = lambda packet, upward: packet[0] == 0x45 and not upward and answered.add(packet[22:24])
    time.sleep(9)  # Until the table has no recent change.
    begin_dialling(fleet, radio.phones)
    eventually(lambda: len(answered) == PHONES)
    for call in filling:
        call.close()
    if trigger:
        fleet.lab.do("kill", "balancer:0", "for_s=0.1")
    assert len(connected(radio.phones, 10, b"hello\n")) == PHONES
    seen = fates(radio.phones, 10)
    assert seen["answered"] == PHONES, f"BROKEN: {PHONES} phones connected and spoke, and 10 s later: {seen}"
