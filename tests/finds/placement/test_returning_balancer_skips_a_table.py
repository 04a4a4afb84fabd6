"""C1, B5, B6. Phones behind a Linux NAT have a round trip of 2.8 s. While balancer 0 is cut off, a weight gives most
slots to backend 1, it answers the phones, and another weight gives them to backend 2. The balancer returns and goes
straight to the newest table. So it offers the SYNs' copies only to backend 0, and backend 2 answers them too. The NAT
follows that answer. In the control the first weight comes before the cut."""

import time

from calls_kit import TRIGGER, fleet  # noqa: F401
from clients_kit import Radio, begin_dialling, connected, fates
from conftest import eventually

PHONES, ROUND_TRIP_S = 150, 2.8
CUT = "table inet cut { chain in { type filter hook input priority 0; iifname != lo drop; }; }"


@TRIGGER
def test_a_balancer_that_returns_after_two_changes_breaks_no_phone(fleet, trigger):  # noqa: F811
    lab, radio, answered = fleet.lab, Radio(fleet, PHONES), set()

    def watch(packet, upward):
        radio.delay_s = 0 if upward else ROUND_TRIP_S
        if packet[0] == 0x45 and not upward:
            answered.add(packet[22:24])

    radio.loses = watch
    lab.do("weight", "backend:0", "weight=5")
    if not trigger:
        lab.do("weight", "backend:1", "weight=30")
    time.sleep(6)  # Until no balancer counts as new.
    lab.exec("balancer:0", "nft", CUT)
    lab.do("weight", "backend:1", "weight=30")
    time.sleep(4)  # It withdraws.
    begin_dialling(fleet, radio.phones)
    eventually(lambda: len(answered) == PHONES)
    lab.do("weight", "backend:2", "weight=200")
    lab.exec("balancer:0", "nft", "delete table inet cut")
    assert len(connected(radio.phones, 10, b"hello\n")) == PHONES
    seen = fates(radio.phones, 8)
    assert seen["answered"] == PHONES, f"BROKEN: {PHONES} phones connected and spoke, and 8 s later: {seen}"
