"""N5, C4. Phones without timestamps connect, and lose their signal before their last ACKs get out. Three seconds later
their backend, which is up, is removed by force. When they speak, they get no reset. In the control the ACKs had
arrived. Seed 50017 of services_check.py found it."""

import time

from clients_kit import fates
from calls_kit import TRIGGER, fleet  # noqa: F401
from record_kit import ALL_BUT_SYNS

PHONES = 30


@TRIGGER
def test_a_forced_removal_resets_a_connected_phone_that_no_server_had_accepted(fleet, trigger):  # noqa: F811
    fleet.activate(0)
    phones = fleet.phones(PHONES, timestamps=False)
    with fleet.losing(sent=ALL_BUT_SYNS if trigger else None, received="tcp flags & rst != 0"):
        fleet.dial(phones)
        fleet.lab.hover("backend", "undrain", "10.128.0.2", "10.128.0.3")
        time.sleep(3)
        fleet.lab.hover("backend", "remove", "--force", "10.128.0.1")
        time.sleep(5)
    for phone in phones:
        phone.sendall(b"hello\n")
    seen = fates(phones, 25)
    assert seen["reset"] == PHONES, f"BROKEN: {PHONES} phones of a removed backend spoke, and 25 s later: {seen}"
