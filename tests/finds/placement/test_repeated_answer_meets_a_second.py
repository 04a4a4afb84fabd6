"""C1, B6. Phones behind a Linux NAT have a round trip of 0.4 s, and hear nothing for 5 s as they dial. They try at 0,
1, 3 and 7 s. Backend 0 answers them, and backend 1 is then added. Their try at 7 s goes there just as backend 0 repeats
its own SYN-ACK. The phone follows the first of those answers, and the NAT the second. In the control nothing is
added."""

import time

from calls_kit import TRIGGER, fleet  # noqa: F401
from clients_kit import Radio, begin_dialling, connected, fates
from conftest import eventually

PHONES = 90


@TRIGGER
def test_a_new_backend_breaks_no_phone_that_missed_its_first_answers(fleet, trigger):  # noqa: F811
    fleet.activate(0)
    fleet.lab.do("weight", "backend:1", "weight=10")
    radio = Radio(fleet, PHONES, delay_s=0.2, phone_setup="sysctl -qe net.ipv4.tcp_syn_linear_timeouts=0")
    answered, hears_at = set(), time.monotonic() + 5

    def loses(packet, upward):
        if packet[0] == 0x45 and not upward:
            answered.add(packet[22:24])
        return not upward and time.monotonic() < hears_at

    radio.loses = loses
    begin_dialling(fleet, radio.phones)
    eventually(lambda: len(answered) == PHONES)
    if trigger:
        fleet.lab.do("undrain", "backend:1")
    assert len(connected(radio.phones, 15, b"hello\n")) == PHONES
    seen = fates(radio.phones, 6)
    assert seen["answered"] == PHONES, f"BROKEN: {PHONES} phones connected and spoke, and 6 s later: {seen}"
