"""N28, B9. A service's deadline is timed only in the controllers' memory, so restarting them one at a time
starts it again."""

import select
import time

from clients_kit import ready
from stream_kit import TRIGGER, add_media, fleet, media_phones  # noqa: F401

DEADLINE_S = 22


@TRIGGER
def test_a_removed_services_phones_are_reset_at_its_deadline(fleet, trigger):  # noqa: F811
    lab = fleet.lab
    add_media(fleet)
    phones = media_phones(fleet, 50)
    lab.hover("service", "remove", "media", "--deadline-s", DEADLINE_S)
    began = time.monotonic()
    time.sleep(11)
    for node in range(3 if trigger else 0):
        lab.do("stop", f"control:{node}", "for_s=0.5")
        time.sleep(3)
    next(ready(phones, select.POLLIN, 2 * DEADLINE_S))
    took = time.monotonic() - began
    print(f"the first reset came after {took:.1f} s")
    assert took < DEADLINE_S + 5, f"BROKEN: with a deadline of {DEADLINE_S} s, the first reset came after {took:.1f} s"
