"""C3. Phones without timestamps connect just after their gate's process has died, so no balancer hears their claims.
When the router moves them to another balancer, that one never asks the gate's programs, and they hang until the process
is back. In the control they connect 1 s before it dies."""

import time

from calls_kit import TRIGGER, fleet, unanswered  # noqa: F401
from wire import Call


@TRIGGER
def test_a_gates_last_phones_survive_a_rehash_while_its_process_is_down(fleet, trigger):  # noqa: F811
    fleet.activate(0)
    phones = fleet.phones(30, timestamps=False)
    if trigger:
        fleet.lab.do("kill", "gate:0")
    for phone in fleet.dial(phones):
        Call(phone)
    if not trigger:
        time.sleep(1)
        fleet.lab.do("kill", "gate:0")
    fleet.lab.do("undrain", "backend:1")
    time.sleep(2)
    assert unanswered(phones, 5) == 0
    fleet.lab.do("rehash")
    time.sleep(0.5)
    hung = unanswered(phones, 8)
    assert hung == 0, f"BROKEN: {hung} of {len(phones)} phones hang"
