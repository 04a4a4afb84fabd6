"""N5, C5. Phones without timestamps have been idle, fetch 100 kB each, and their backend crashes. One balancer is
restarted before the backend is removed by force, or before it boots with an empty disk. Both heirs hold every
connection, and limits.md says that a phone that has received more than 16 KiB is reset "when it sends a packet". That
balancer's phones send again and again, and are never reset. In the control each fetched 1 kB.

Seed 50011 of services_check.py found it."""

import time

import pytest

from clients_kit import fates
from conftest import eventually
from calls_kit import TRIGGER, fleet  # noqa: F401
from wire import BALANCERS

PHONES = 45


@TRIGGER
@pytest.mark.parametrize("end", ["removal", "reboot"])
def test_a_dead_backends_phone_that_speaks_is_reset_whatever_it_had_received(fleet, end, trigger):  # noqa: F811
    lab = fleet.lab
    fleet.activate(0)
    calls = fleet.calls(PHONES, timestamps=False)
    fleet.activate(0, 1, 2)
    eventually(lambda: fleet.gate_metric(0, "heirs") == 2)
    time.sleep(5)  # Until the gate reads them only every 30 s.
    for call in calls:
        call.ask(f"blob {100_000 if trigger else 1000}")
    time.sleep(0.5)
    lab.do("kill", "backend:0")
    lab.do("kill", "balancer:0")
    eventually(lambda: len(lab.ecmp()) < BALANCERS)
    lab.do("start", "balancer:0")
    eventually(lambda: len(lab.ecmp()) == BALANCERS)
    with fleet.losing_resets():  # So that the control's phones, too, are reset only for what they send.
        if end == "removal":
            lab.hover("backend", "remove", "--force", "10.128.0.1")
        else:
            lab.do("start", "backend:0", "disk=empty")
        time.sleep(12)
    for call in calls:
        call.say("hello")
    seen = fates([call.connection for call in calls], 20)
    assert seen["reset"] == PHONES, f"BROKEN: {PHONES} phones of a dead backend spoke, and 20 s later: {seen}"
