"""N12, N26. As test_cap_strands_phones_beside_room, but the capped canary is not alone. In a burst it, or the pool that
it overflows into, still connects phones that it has no place for, although a pool with no cap serves the same port."""

import time

from clients_kit import TRIGGER, Radio, begin_dialling, connected, fates, own_wire  # noqa: F401
from known import known_issue

PHONES, CAP = 120, 10


def burst(fleet):
    radio = Radio(fleet, PHONES, delay_s=0.05)
    begin_dialling(fleet, radio.phones)
    established = connected(radio.phones, 8, b"hello\n")
    seen = fates(established, 10)
    print(len(established), "connected:", seen)
    assert len(established) == PHONES and seen["reset"] == 0
    assert seen["silent"] == 0, f"BROKEN: 10 s after the phones connected and spoke: {seen}"


@TRIGGER
def test_two_capped_canaries_connect_no_more_phones_than_they_can_take(fleet, trigger):
    """In the control the second has no cap."""
    fleet.lab.hover("backend", "add", "10.128.0.3", "--max-connections", CAP, "--pool", "blue")
    fleet.lab.hover("backend", "add", "10.128.0.2", "--max-connections", CAP * trigger, "--pool", "canary")
    fleet.lab.hover("service", "split", "default", "blue=25", "canary=25", "default=50")
    time.sleep(12)
    burst(fleet)


@TRIGGER
def test_a_capped_canary_whose_fellow_is_down_connects_no_more_than_it_can_take(fleet, trigger):
    """In the control the dead one has a cap too."""
    fleet.lab.hover("backend", "add", "10.128.0.3", "--max-connections", CAP, "--pool", "canary")
    fleet.lab.hover("backend", "add", "10.128.0.2", "--max-connections", 0 if trigger else CAP, "--pool", "canary")
    fleet.lab.hover("service", "split", "default", "default=67", "canary=33")
    fleet.lab.do("kill", "backend:1")
    time.sleep(12)
    burst(fleet)


@known_issue("Shares", at="BROKEN")
@TRIGGER
def test_a_capped_canary_connects_no_more_than_it_can_take_under_balancing_by_connections(fleet, trigger):
    """The control balances by weight."""
    fleet.lab.hover("backend", "add", "10.128.0.3", "--max-connections", CAP, "--pool", "canary")
    fleet.lab.hover("service", "split", "default", "default=67", "canary=33")
    fleet.lab.hover("settings", "--balance", "connections" if trigger else "weight")
    time.sleep(12)
    burst(fleet)
