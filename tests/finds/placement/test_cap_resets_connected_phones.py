"""B1-B6, C1, N12. More phones dial at once than capped backends have room for, with no fault. The gates answer
them all, and reset the surplus after `connect` has returned. They should have gone unanswered."""

import time

from clients_kit import Radio, begin_dialling, connected, fates
from stream_kit import TRIGGER, fleet  # noqa: F401

PHONES = 60


@TRIGGER
def test_a_phone_that_has_connected_is_not_reset_by_a_cap(fleet, trigger):  # noqa: F811
    """The round trip is 100 ms. In the control there is just room for all."""
    fleet.lab.hover("backend", "add", "10.128.0.1", "10.128.0.2", "10.128.0.3", "--max-connections",
                    10 if trigger else PHONES)
    time.sleep(1.5)
    radio = Radio(fleet, PHONES, delay_s=0.05)
    begin_dialling(fleet, radio.phones)
    established = connected(radio.phones, 3, b"hello\n")
    seen = fates(established, 3)
    print(len(established), "connected:", seen)
    assert seen["answered"] >= 20
    assert seen["reset"] == 0, f"BROKEN: {len(established)} phones connected and spoke: {seen}"
