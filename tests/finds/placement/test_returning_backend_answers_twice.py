"""C1, B3. Phones behind a Linux NAT have a round trip of 2.8 s. One of a pool's two servers is restarting, so its SYNs
fall back to the other. It listens again, and the router moves flows. A balancer that gets only a SYN's copy retraces
three attempts, but placing makes eight. Where the first three all name the returning backend, the copy is offered to
nobody, and that backend answers it too. The NAT follows the second answer. There is no cap, flood or partition, and
the operator changes nothing. In the control the router moves nothing."""

import time

from calls_kit import TRIGGER, fleet  # noqa: F401
from clients_kit import Radio, begin_dialling, connected, fates
from conftest import eventually

PHONES = 240


@TRIGGER
def test_a_servers_return_and_a_rehash_break_no_phone(fleet, trigger):  # noqa: F811
    fleet.activate(0, 1)
    order = next(call for call in fleet.calls(30) if call.backend == "backend:0")
    order.ask("unlisten")
    radio, answered = Radio(fleet, PHONES, delay_s=1.4), set()
    radio.loses = lambda packet, upward: packet[0] == 0x45 and not upward and answered.add(packet[22:24])
    time.sleep(9)  # Until nothing has changed lately.
    begin_dialling(fleet, radio.phones)
    eventually(lambda: len(answered) == PHONES)
    last_copy_at = time.monotonic() + 2
    order.ask("listen")
    time.sleep(max(0, last_copy_at - 0.8 - time.monotonic()))
    if trigger:
        fleet.lab.do("rehash")
    assert len(connected(radio.phones, 10, b"hello\n")) == PHONES
    seen = fates(radio.phones, 20)
    assert seen["answered"] == PHONES, f"BROKEN: {PHONES} phones connected and spoke, and 20 s later: {seen}"
