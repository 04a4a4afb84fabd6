"""C1. Phones behind a NAT have a round trip of 2.8 s. Just after their backend has answered their SYNs, its server
closes its listener for 3 s, and keeps its connections. The gate bounces the SYNs' copies although it has answered them,
so another backend answers too. The NAT follows that answer and the phone the first. No node fails, and the router
moves nothing. In the control the listener is away as long, but from after the last copy."""

import threading
import time

from calls_kit import TRIGGER, fleet  # noqa: F401
from clients_kit import Radio, begin_dialling, connected, fates
from conftest import eventually

PHONES = 120


@TRIGGER
def test_a_listener_that_is_away_for_three_seconds_breaks_no_phone(fleet, trigger):  # noqa: F811
    order = next(call for call in fleet.calls(40) if call.backend == "backend:0")
    radio, answered = Radio(fleet, PHONES, delay_s=1.4), set()
    radio.loses = lambda packet, upward: packet[0] == 0x45 and not upward and answered.add(packet[22:24])
    time.sleep(9)  # Until nothing has changed lately.
    begin_dialling(fleet, radio.phones)
    eventually(lambda: len(answered) == PHONES)
    away_in = 0.3 if trigger else 2.4
    for delay, line in (away_in, "unlisten"), (away_in + 3, "listen"):
        threading.Timer(delay, order.ask, [line]).start()
    assert len(connected(radio.phones, 10, b"hello\n")) == PHONES
    seen = fates(radio.phones, 30)
    assert seen["answered"] == PHONES, f"BROKEN: {PHONES} phones connected and spoke, and 30 s later: {seen}"
