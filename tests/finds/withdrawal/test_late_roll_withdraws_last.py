"""B1, B13, C3. What the controllers send to a balancer comes late. Its peers crash, and a gate's process dies. Their
old answers still say that another balancer reaches every gate, so the last balancer withdraws until those run out."""

import time

from balancer_kit import TRIGGER, own_fleet  # noqa: F401
from conftest import eventually
LAG_S = 8


@TRIGGER
def test_the_last_balancer_stays_though_the_controllers_answers_are_late(fleet, trigger):
    if trigger:
        fleet.lab.do("lag", "balancer:0", f"delay_s={LAG_S}", "for_s=120")
    time.sleep(LAG_S + 2)
    fleet.lab.do("crash", "balancer:1-2")
    fleet.lab.do("kill", "gate:0")
    eventually(lambda: len(fleet.lab.ecmp()) <= 1)
    empty, deadline = [], time.monotonic() + LAG_S + 5
    while time.monotonic() < deadline:
        if not fleet.lab.ecmp():
            empty.append(time.monotonic())
        time.sleep(0.05)
    span = empty[-1] - empty[0] if empty else 0
    assert span < 2, f"BROKEN: the router had no balancer for {span:.1f} s"
