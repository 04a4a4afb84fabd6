"""C1, B6. Phones behind a Linux NAT have a round trip of 2.8 s. Two backends of a small named pool are drained, one
just after the other, and the router moves flows. The first drain leaves marks by the slots of one size of table, and
the second changes that size. A balancer that gets only a SYN's copy then finds no trace of the first backend, and the
last one answers too. The control leaves the second drain out."""

import time

from calls_kit import TRIGGER, fleet, put_in_pool  # noqa: F401
from clients_kit import Radio, begin_dialling, connected, fates
from conftest import eventually

PHONES = 240


@TRIGGER
def test_two_drains_and_a_rehash_break_no_phone(fleet, trigger):  # noqa: F811
    fleet.lab.hover("service", "split", "default", "default=50", "red=50", "--force")
    fleet.lab.hover("backend", "add", "10.128.0.1", "10.128.0.2", "10.128.0.3", "--pool", "red", "--force")
    fleet.lab.hover("service", "split", "default", "red=100")
    radio, answered = Radio(fleet, PHONES, delay_s=1.4), set()
    radio.loses = lambda packet, upward: packet[0] == 0x45 and not upward and answered.add(packet[22:24])
    time.sleep(10)  # Until nothing has changed lately.
    begin_dialling(fleet, radio.phones)
    eventually(lambda: len(answered) == PHONES)
    last_copy_at = time.monotonic() + 2
    for address in ["10.128.0.3"] + ["10.128.0.2"] * trigger:
        fleet.lab.hover("backend", "drain", address)
        time.sleep(0.3)
    time.sleep(max(0, last_copy_at - 0.6 - time.monotonic()))
    fleet.lab.do("rehash")
    assert len(connected(radio.phones, 10, b"hello\n")) == PHONES
    seen = fates(radio.phones, 15)
    assert seen["answered"] == PHONES, f"BROKEN: {PHONES} phones connected and spoke, and 15 s later: {seen}"
