"""C5. A phone without stamps connects, and loses its signal as it sends its last ACK. Its backend reboots twice, with
its folder kept. The gate must still know the cookie, and reset the phone when it speaks. In the control it
reboots once."""

import time

from record_kit import ALL_BUT_SYNS, TRIGGER, small_fleet, wait_for_all  # noqa: F401


@TRIGGER
def test_a_phone_that_was_not_yet_accepted_is_reset_after_two_reboots(small_fleet, trigger):  # noqa: F811
    wire = small_fleet
    wire.activate(0)
    phones = wire.phones(10, False, False) + wire.phones(10, True, False)
    with wire.losing(sent=ALL_BUT_SYNS, received=ALL_BUT_SYNS):
        wire.dial(phones)
        for _ in range(2 if trigger else 1):
            time.sleep(2)  # A gate writes its folder a little later.
            wire.restart("backend", 0)
    for phone in phones:
        phone.sendall(b"hello\n")
    hung = wait_for_all(phones, 15)
    assert not hung, f"BROKEN: {len(hung)} of {len(phones)} phones were neither answered nor reset in 15 s"
