"""C1. Phones behind a Linux NAT have a round trip of 2.8 s. Backend 0 is at its cap, so it passes their SYNs on to
backend 1. Backend 2 is undrained, which takes slots from backend 0, and the router moves flows. A copy that meets
another balancer is not offered to backend 0, which has answered nothing in its bucket and so does not claim it.
Backend 2 answers it too, and the NAT follows that answer. In the control the router moves nothing."""

import time

from calls_kit import TRIGGER, fleet  # noqa: F401
from clients_kit import Radio, begin_dialling, connected, fates
from conftest import eventually

PHONES, CAP = 200, 100


@TRIGGER
def test_an_undrain_and_a_rehash_break_no_phone_whose_syn_was_passed_on(fleet, trigger):  # noqa: F811
    fleet.activate(0)
    fleet.lab.hover("backend", "add", "10.128.0.1", "--max-connections", CAP)
    fleet.lab.do("weight", "backend:2", "weight=10")
    filling = fleet.calls(CAP - 10)
    fleet.lab.do("undrain", "backend:1")
    time.sleep(1)
    filling += fleet.calls(60)
    radio, answered = Radio(fleet, PHONES, delay_s=1.4), set()
    radio.loses = lambda packet, upward: packet[0] == 0x45 and not upward and answered.add(packet[22:24])
    time.sleep(9)  # Until the table has no recent change.
    begin_dialling(fleet, radio.phones)
    eventually(lambda: len(answered) == PHONES)
    last_copy_at = time.monotonic() + 2
    fleet.lab.do("undrain", "backend:2")
    time.sleep(max(0, last_copy_at - 0.8 - time.monotonic()))
    if trigger:
        fleet.lab.do("rehash")
    assert len(connected(radio.phones, 10, b"hello\n")) == PHONES
    seen = fates(radio.phones, 6)
    assert seen["answered"] == PHONES, f"BROKEN: {PHONES} phones connected and spoke, and 6 s later: {seen}"
