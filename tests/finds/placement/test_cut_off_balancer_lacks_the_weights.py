"""C1, B5. Balancer 0 is cut off from the controllers, and backend 1 begins a slow start. The balancer gets that change
from its peers, but not the weights, so its table differs from theirs for as long as the cut lasts. Phones behind a
Linux NAT dial 10 s later with a round trip of 2.8 s, and the router moves flows. Two backends answer, and the NAT
follows the second. The control has no cut."""

import time

from calls_kit import TRIGGER, fleet  # noqa: F401
from clients_kit import Radio, begin_dialling, connected, fates
from conftest import eventually

PHONES, ROUND_TRIP_S = 200, 2.8


@TRIGGER
def test_a_rehash_beside_a_cut_off_balancer_breaks_no_phone(fleet, trigger):  # noqa: F811
    lab, radio, answered = fleet.lab, Radio(fleet, PHONES), set()

    def watch(packet, upward):
        radio.delay_s = 0 if upward else ROUND_TRIP_S
        if packet[0] == 0x45 and not upward:
            answered.add(packet[22:24])

    radio.loses = watch
    fleet.activate(0, 2)
    lab.do("weight", "backend:1", "weight=4")
    if trigger:
        lab.do("partition", "balancer:0", "from=control:0-2")
    lab.hover("settings", "--slow-start-s", 3600)
    lab.do("undrain", "backend:1")
    time.sleep(19)  # Until neither that nor the first weights count as a recent change.
    begin_dialling(fleet, radio.phones)
    eventually(lambda: len(answered) == PHONES)
    lab.do("rehash")
    assert len(connected(radio.phones, 10, b"hello\n")) == PHONES
    seen = fates(radio.phones, 8)
    assert seen["answered"] == PHONES, f"BROKEN: {PHONES} phones connected and spoke, and 8 s later: {seen}"
