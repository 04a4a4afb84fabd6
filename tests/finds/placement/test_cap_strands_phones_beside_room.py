"""N12, N26. A capped backend is to use its last places only when no other backend has room, and a full pool is to pass
SYNs on to the other pools of the split. But in a burst it answers far more SYNs than it has places. Those phones are
connected, so they do not dial again, and they get no answer for as long as the backend's other connections last,
although a backend with no cap serves the same port. The round trip is 100 ms."""

import time

from clients_kit import TRIGGER, Radio, begin_dialling, connected, fates, own_wire  # noqa: F401

PHONES, CAP = 120, 10


def burst(fleet):
    radio = Radio(fleet, PHONES, delay_s=0.05)
    begin_dialling(fleet, radio.phones)
    established = connected(radio.phones, 8, b"hello\n")
    seen = fates(established, 20)
    held = [len(fleet.lab.sh(f"backend:{index}", "ss -Htn state established sport = $HOVER_PORT").splitlines())
            for index in range(3)]
    print(len(established), "connected:", seen, "held:", held)
    assert len(established) == PHONES and seen["reset"] == 0
    assert seen["silent"] == 0, f"BROKEN: 20 s after the phones connected and spoke: {seen}; the backends hold {held}"


@TRIGGER
def test_a_capped_canary_connects_no_more_phones_than_it_can_take(fleet, trigger):
    """There is no fault. In the control the capped backend is in the same pool as the others."""
    fleet.lab.hover("backend", "add", "10.128.0.3", "--max-connections", CAP, *(["--pool", "canary"] * trigger))
    if trigger:
        fleet.lab.hover("service", "split", "default", "default=67", "canary=33")
    time.sleep(12)
    burst(fleet)


@TRIGGER
def test_a_capped_backend_passes_syns_on_while_the_controllers_are_down(fleet, trigger):
    """In the control they stay up."""
    fleet.lab.hover("backend", "add", "10.128.0.3", "--max-connections", CAP)
    time.sleep(12)
    if trigger:
        fleet.lab.do("kill", "control:0-2")
    time.sleep(35)
    burst(fleet)
