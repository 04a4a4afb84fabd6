"""C5. A phone without timestamps connects, its last ACK is lost, and its backend reboots without its record of the
handshake's bucket. No heir, claim or tracking entry knows of the phone, and only its cookie names the gate. It must be
reset even though its slot has since moved to another gate. In the control the table stays as it was."""

import time

from record_kit import ALL_BUT_SYNS, TRIGGER, small_fleet, wait_for_all  # noqa: F401


@TRIGGER
def test_an_unaccepted_phone_is_reset_after_a_reboot_and_two_changes(small_fleet, trigger):  # noqa: F811
    wire = small_fleet
    wire.activate(0)
    phones = wire.phones(100, False, False)
    with wire.losing(sent=ALL_BUT_SYNS, received=ALL_BUT_SYNS):
        wire.dial(phones)
        wire.restart("backend", 0, disk="empty")
        if trigger:
            wire.activate(0, 1)
            wire.lab.do("weight", "backend:1", "weight=10")
        wire.lab.do("rehash")  # The balancer that placed a SYN remembers its gate.
        time.sleep(3)
    for phone in phones:
        phone.sendall(b"hello\n")
    hung = wait_for_all(phones, 8)
    assert not hung, f"BROKEN: {len(hung)} of {len(phones)} phones were neither answered nor reset in 8 s"
