"""B6, C1. A gate answers SYNs, its slots move, and it is then lost. The copies come by another balancer, which does not
wait for its answers, so a second backend answers too."""

import time

from balancer_kit import own_fleet  # noqa: F401
from clients_kit import TRIGGER

from .test_syn_copies_meet_two_tables import PHONES, Dialling


def answered(fleet):
    dialling = Dialling(fleet)
    time.sleep(9)  # Until the table has no recent change.
    dialling.send_until_answered(via=0)
    return dialling


def check_copies(dialling):
    dialling.send(via=1, seconds=1)
    twice = dialling.answered_twice(within_s=2.7)
    assert twice == 0, f"BROKEN: two backends answered {twice} of {PHONES} phones"


@TRIGGER
def test_a_gate_that_has_moved_to_another_pool_is_awaited(fleet, trigger):
    """In the control it is drained instead."""
    dialling = answered(fleet)
    fleet.lab.hover("backend", *(["add", "10.128.0.1", "--pool", "canary"] if trigger else ["drain", "10.128.0.1"]))
    fleet.lab.do("partition", "backend:0", "from=balancer:0-2", "for_s=60")
    time.sleep(0.9)
    check_copies(dialling)


@TRIGGER
def test_a_gate_whose_slots_have_moved_twice_is_awaited(fleet, trigger):
    """In the control they move once."""
    dialling = answered(fleet)
    fleet.lab.hover("backend", "drain", "10.128.0.1")
    if trigger:
        fleet.lab.hover("backend", "weight", "10.128.0.2", 5)
    fleet.lab.hover("backend", "remove", "--force", "10.128.0.1")
    time.sleep(0.3)
    check_copies(dialling)
