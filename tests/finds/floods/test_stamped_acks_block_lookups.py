"""F4, B18, B21: at 200,000 fake ACKs a second every real phone gets its lookup at once (docs/floods.md). Here one
sender sends 100,000 on the ports of its own 240 connections, with their stamps. Gates bounce them, and a bounce takes
the room that is reserved for real phones, on no budget. Phones without timestamps that have just moved then wait over
10 s. The control sends the same packets from another port."""

import random
import time

import pytest

from conftest import eventually
from stress_kit import ACK, RST, TRIGGER, flooding, fresh_wire, segment, waits_of  # noqa: F401


@pytest.mark.alone
@TRIGGER
def test_one_senders_own_stamps_do_not_crowd_out_other_phones(fleet, trigger):
    senders = [fleet.puppet() for _ in range(240)]
    for sender in senders:
        sender.connect(via=0)
    draw = random.Random(1)
    fakes = [segment(fleet, sender.address, fleet.PUPPET_PORT + (0 if trigger else 1), RST | ACK, draw.getrandbits(32),
                     draw.getrandbits(32), sender.echo, bytes(1400)) for _ in range(32) for sender in senders]
    calls = fleet.calls(120, timestamps=False)
    fleet.lab.do("stop", "balancer:1-2")
    eventually(lambda: len(fleet.lab.ecmp()) == 1)

    with flooding(fleet, [fake for fake in fakes for _ in range(8)], 100_000, via=[0]) as rate:
        time.sleep(3)
        waits = waits_of(calls, 12)
        late = sum(wait > 1 for wait in waits)
        assert late == 0, (f"BROKEN: under {rate()} fakes a second, {late} of {len(waits)} phones waited over 1 s, and "
                           f"{sum(wait > 10 for wait in waits)} over 10 s")
