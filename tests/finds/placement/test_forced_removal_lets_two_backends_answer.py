"""C1, C4. Phones behind a Linux NAT have a round trip of 2.8 s, so each repeats its SYN. Between the copies a live
backend is removed by force, and the router may move the flows too. Another backend answers the second copy. The NAT
follows that answer and the phone the first, so the phone is neither served nor reset."""

from calls_kit import TRIGGER, fleet  # noqa: F401
from clients_kit import Radio, begin_dialling, connected, fates
from conftest import eventually

PHONES = 120


@TRIGGER
def test_a_forced_removal_in_mid_handshake_leaves_no_phone_hanging(fleet, trigger):  # noqa: F811
    radio, answered = Radio(fleet, PHONES, delay_s=1.4), set()
    radio.loses = lambda packet, upward: packet[0] == 0x45 and not upward and answered.add(packet[22:24])
    begin_dialling(fleet, radio.phones)
    eventually(lambda: len(answered) == PHONES)
    if trigger:
        fleet.lab.hover("backend", "remove", "--force", "10.128.0.1")
        fleet.lab.do("rehash")
    seen = fates(connected(radio.phones, 10, b"hello\n"), 20)
    assert seen["answered"] > PHONES / 3
    assert seen["silent"] == 0, f"BROKEN: {PHONES} phones connected and spoke, and 20 s later: {seen}"
