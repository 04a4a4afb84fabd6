"""B3, B6, C1. A balancer restarts in a SYN flood, and a weight changes just after it is back. If it counts all SYNs as
moved, every fake uses up an offer, and it places the rest of the SYNs without one: also those whose slot it has just
seen move. Two backends then answer a slow phone, which breaks it behind a NAT. In the control the balancer is back 7 s
earlier."""

import sys
import time
from pathlib import Path

from balancer_kit import TRIGGER, balancer_metric, own_fleet  # noqa: F401
from conftest import eventually

sys.path.append(str(Path(__file__).parents[1] / "record"))
from answers_check import Phones  # noqa: E402


@TRIGGER
def test_a_change_just_after_a_restart_in_a_flood_draws_no_second_answer(fleet, trigger):
    phones = Phones(fleet)
    phones.start()
    try:
        fleet.lab.do("kill", "balancer:0")
        fleet.lab.do("flood", "kind=syn", "flows=300000", "for_s=15")
        time.sleep(2.5)
        fleet.lab.do("start", "balancer:0")
        eventually(lambda: balancer_metric(fleet, 0, "ready") == 1)
        time.sleep(0.5 if trigger else 7)
        fleet.lab.do("rehash")
        fleet.lab.hover("backend", "add", "10.128.0.1", "--weight", 5)
        time.sleep(4)
    finally:
        phones.is_over = True
        phones.join()
    assert not phones.twice, f"BROKEN: {len(phones.twice)} of {phones.dialled} SYNs had two answers"


@TRIGGER
def test_nor_does_one_after_a_pause_in_which_it_missed_a_set(fleet, trigger):
    phones = Phones(fleet)
    phones.start()
    try:
        time.sleep(4)
        fleet.lab.do("flood", "kind=syn", "flows=300000", "for_s=15")
        fleet.lab.do("pause", "balancer:0", "for_s=1")
        for number in range(3 if trigger else 0):
            fleet.lab.hover("backend", "add", "10.128.0.1", "--zone", f"zone{number}")
        time.sleep(3.5)
        fleet.lab.hover("backend", "add", "10.128.0.1", "--weight", 5)
        fleet.lab.do("rehash")
        time.sleep(4)
    finally:
        phones.is_over = True
        phones.join()
    assert not phones.twice, f"BROKEN: {len(phones.twice)} of {phones.dialled} SYNs had two answers"
