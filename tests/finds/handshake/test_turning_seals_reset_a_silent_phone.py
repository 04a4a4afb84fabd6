"""C1, B21. A phone connects during a SYN flood, its last ACK is lost, and it stays silent while other phones come and
go. The seals turn twice, and the phone is reset when it speaks. This gate turns them every 8,000 connections, where the
default does so every 254,000. The control has no flood."""

import sys

from record_kit import ALL_BUT_SYNS, COME_AND_GO, TRIGGER, ask, phone_at, small_fleet, syn_flood  # noqa: F401


@TRIGGER
def test_a_phone_that_connects_in_a_flood_may_stay_silent(small_fleet, trigger):  # noqa: F811
    fleet = small_fleet
    fleet.activate(0)
    with fleet.losing(sent=f"tcp sport 700 {ALL_BUT_SYNS}"):
        [phone] = fleet.dial([phone_at(fleet, 700)])
        if trigger:
            syn_flood(fleet, 0, 50_000)
        for _ in range(3):
            fleet.lab.exec("phone", sys.executable, "-Sc", COME_AND_GO, 6000)
    answer = ask(phone, "hello")
    assert answer == "backend:0 hello", f"BROKEN: a connected phone got {answer}"
