"""B5, B6, C1. Phones behind a Linux NAT have a round trip of 2.8 s. Backend 0 is cut off for 1.2 s as they dial, so it
answers only their third SYN. The port is then split to backend 1's pool; a drain does as well. A balancer keeps a SYN's
copies together for 3 to 4 s from the first, and not from the one that was answered, so backend 1 answers the fifth.
The NAT follows that answer and the phone the first: `connect` returns, and nothing that the phone sends gets through.
The control has the split without the cut."""

import time

from calls_kit import TRIGGER, fleet, put_in_pool  # noqa: F401
from clients_kit import Radio, begin_dialling, connected, fates
from conftest import eventually

PHONES, ROUND_TRIP_S = 90, 2.8


@TRIGGER
def test_a_short_cut_and_a_split_break_no_phone_behind_a_nat(fleet, trigger):  # noqa: F811
    lab, radio, answered = fleet.lab, Radio(fleet, PHONES), set()
    fleet.activate(0, 1)
    put_in_pool(fleet, "canary", 1)
    lab.hover("service", "split", "default", "default=100", "canary=0")

    def watch(packet, upward):
        radio.delay_s = 0 if upward else ROUND_TRIP_S  # So that the first SYNs come just after the cut.
        if packet[0] == 0x45 and not upward:
            answered.add(packet[22:24])

    radio.loses = watch
    time.sleep(9)  # Until none of that counts as a recent change.
    if trigger:
        lab.do("partition", "backend:0", "from=balancer:0-2", "for_s=1.2")
    begin_dialling(fleet, radio.phones)
    eventually(lambda: len(answered) == PHONES)
    lab.hover("service", "split", "default", "default=0", "canary=100")
    assert len(connected(radio.phones, 10, b"hello\n")) == PHONES
    seen = fates(radio.phones, 10)
    assert seen["answered"] == PHONES, f"BROKEN: {PHONES} phones connected and spoke, and 10 s later: {seen}"
