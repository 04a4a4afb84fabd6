"""C1, B3. Phones behind a NAT have a round trip of 1.6 s, and hear nothing for their first 3.5 s. The router moves
flows, a backend is undrained, and the router moves flows again. A balancer that placed a SYN's first copy over 3.6 s
ago offers a later one to nobody, although another balancer has just had a copy answered. So the undrained backend
answers too. The control leaves the first move out, so no balancer's memory is that old."""

import time

from calls_kit import TRIGGER, fleet  # noqa: F401
from clients_kit import Radio, begin_dialling, connected, fates

PHONES = 240


@TRIGGER
def test_a_flow_that_moves_away_and_back_is_answered_once(fleet, trigger):  # noqa: F811
    fleet.activate(0, 1)
    fleet.lab.do("weight", "backend:2", "weight=4")
    radio = Radio(fleet, PHONES, delay_s=0.8)
    time.sleep(9)  # Until nothing has changed lately.
    began = time.monotonic() + radio.delay_s  # The copies reach the fleet at 0, 1, 2, 3, 4 and 5 s.
    radio.loses = lambda packet, upward: not upward and time.monotonic() < began + 3.9
    begin_dialling(fleet, radio.phones)
    for at, *event in [(0.4, "rehash")] * trigger + [(4.25, "undrain", "backend:2"), (4.6, "rehash")]:
        time.sleep(max(0, began + at - time.monotonic()))
        fleet.lab.do(*event)
    assert len(connected(radio.phones, 10, b"hello\n")) == PHONES
    seen = fates(radio.phones, 20)
    assert seen["answered"] == PHONES, f"BROKEN: {PHONES} phones connected and spoke, and 20 s later: {seen}"
