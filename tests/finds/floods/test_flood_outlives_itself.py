"""B18, B21, W16: an overload ends with its cause. A balancer with 0.05 of a core takes 5 s of fake ACKs that have
evidence. Only best-effort referrals expire, so it goes on working through the rest. Phones without timestamps that
first speak 2 s after the flood, and need a lookup, wait behind them for over 10 s. The control has no flood."""

import random
import time

import pytest

from conftest import eventually
from stress_kit import ACK, TRIGGER, flooding, fresh_wire, segment, waits_of  # noqa: F401


@pytest.mark.alone
@TRIGGER
def test_phones_that_speak_after_a_flood_are_answered(fleet, trigger):
    senders = [fleet.puppet() for _ in range(240)]
    for sender in senders:
        sender.connect(via=0)
    draw = random.Random(1)
    fakes = [segment(fleet, sender.address, fleet.PUPPET_PORT, ACK, draw.getrandbits(32), draw.getrandbits(32),
                     sender.echo) for _ in range(100) for sender in senders]
    calls = fleet.calls(60, timestamps=False)
    fleet.lab.do("stop", "balancer:1-2")
    eventually(lambda: len(fleet.lab.ecmp()) == 1)
    fleet.lab.do("starve", "balancer:0", "cpu=0.05", "for_s=60")

    with flooding(fleet, fakes, 20_000 if trigger else 0, via=[0]):
        time.sleep(5)
    time.sleep(2)
    waits = waits_of(calls, 30)
    late = sum(wait > 10 for wait in waits)
    assert late == 0, f"BROKEN: {late} of {len(waits)} phones that spoke after the flood waited, to {max(waits):.1f} s"
