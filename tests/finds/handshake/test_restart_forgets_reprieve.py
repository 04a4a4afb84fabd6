"""C1. A phone's last ACK is lost, and it stays silent while the gate's seals turn. The gate's process restarts, a flood
empties its cache, and later connections push out the record that the phone's cookie is still good. In the control the
process does not restart."""

import sys

from record_kit import ALL_BUT_SYNS, COME_AND_GO, TRIGGER, ask, phone_at, small_fleet, syn_flood  # noqa: F401


@TRIGGER
def test_a_silent_phones_cookie_outlasts_the_turning_of_the_seals(small_fleet, trigger):  # noqa: F811
    fleet = small_fleet
    fleet.activate(0)
    with fleet.losing(sent=f"tcp sport 700 {ALL_BUT_SYNS}"):
        [phone] = fleet.dial([phone_at(fleet, 700)])
        fleet.lab.exec("phone", sys.executable, "-Sc", COME_AND_GO, 15_000)
        if trigger:
            fleet.restart("gate", 0)
        syn_flood(fleet, 0, 100_000)
        for _ in range(16):
            fleet.lab.exec("phone", sys.executable, "-Sc", COME_AND_GO, 6000)
    answer = ask(phone, "hello")
    assert answer == "backend:0 hello", f"BROKEN: a connected phone got {answer}"
