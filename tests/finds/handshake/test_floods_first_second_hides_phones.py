"""B21 and C1. A phone's `connect` returns in the first second of a SYN flood whose options are unlike its own, and its
last ACK is lost. The flood has used up the gate's notices of SYNs, and is not yet known by its options. So the gate's
process never hears of the phone, and a server that speaks first never greets it. One that dials later is greeted."""

import time

import pytest

from line_server import GREETED_PORTS
from record_kit import ALL_BUT_SYNS, TRIGGER, fleet, small_fleet, wait_for_all  # noqa: F401


@pytest.mark.alone
@TRIGGER
def test_a_phone_whose_ack_was_lost_as_a_flood_began_is_greeted(fleet, trigger):  # noqa: F811
    fleet.activate(0)
    phones = fleet.mixed_phones(10)
    for phone, port in zip(phones, GREETED_PORTS):
        phone.bind(("", port))
    with fleet.losing(sent=ALL_BUT_SYNS):
        fleet.lab.do("flood", "kind=syn", "flows=40000", "for_s=4")
        time.sleep(0.5 if trigger else 2.5)
        fleet.dial(phones)
    hung = wait_for_all(phones, 36)
    assert not hung, f"BROKEN: {len(hung)} of {len(phones)} connected phones were not greeted in 36 s"
