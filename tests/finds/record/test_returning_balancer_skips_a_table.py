"""C1, B5, B6. Phones behind a Linux NAT have a round trip of 2.8 s. While balancer 0 is cut off, a weight gives backend 1
most slots, it answers the phones, and another weight gives them to backend 2. The balancer returns and goes straight to
the newest table. So it offers the SYNs' copies only to backend 0, and backend 2 answers them too. The NAT follows that
answer. In the control only the router is cut off, so the same flows move, but the balancer sees each table."""

import time

from calls_kit import TRIGGER, fleet  # noqa: F401
from clients_kit import Radio, begin_dialling, connected, fates
from conftest import eventually

PHONES, ROUND_TRIP_S, AWAY_S = 150, 2.8, 6


@TRIGGER
def test_a_balancer_that_returns_after_two_changes_breaks_no_phone(fleet, trigger):  # noqa: F811
    lab, radio, answered = fleet.lab, Radio(fleet, PHONES), set()
    fleet.activate(0, 1, 2)
    lab.do("weight", "backend:0", "weight=5")

    def watch(packet, upward):
        radio.delay_s = 0 if upward else ROUND_TRIP_S
        if packet[0] == 0x45 and not upward:
            answered.add(packet[22:24])

    radio.loses = watch
    time.sleep(9)  # Until none of that counts as a recent change.
    lab.do("partition", "balancer:0", "from=router" + ",control:0-2,balancer:1-2,backend:0-2" * trigger,
           f"for_s={AWAY_S}")
    back_at = time.monotonic() + AWAY_S
    lab.do("weight", "backend:1", "weight=30")
    time.sleep(max(0, back_at - 0.8 - time.monotonic()))
    begin_dialling(fleet, radio.phones)
    eventually(lambda: len(answered) == PHONES)
    lab.do("weight", "backend:2", "weight=200")
    assert len(connected(radio.phones, 10, b"hello\n")) == PHONES
    seen = fates(radio.phones, 8)
    assert seen["answered"] == PHONES, f"BROKEN: {PHONES} phones connected and spoke, and 8 s later: {seen}"
