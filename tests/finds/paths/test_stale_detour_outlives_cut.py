"""C1, C3, B1, B3, L7. A gate's process dies while balancers detour round a cut to it. The cut heals. Then the relay is
restarted, or crashes. The balancers keep the detour for as long as the process is down: two of them now point at each
other and drop every packet, and one that is left alone points at the dead relay. The direct way works all the while."""

import time

import pytest

from balancer_kit import TRIGGER, balancer_metric, fates, own_fleet  # noqa: F401
from conftest import eventually
CUT_S = 6


def restart_the_relay(fleet):
    fleet.lab.do("stop", "balancer:2", "for_s=2")
    eventually(lambda: len(fleet.lab.ecmp()) == 2)
    eventually(lambda: len(fleet.lab.ecmp()) == 3)


def lose_all_but_one(fleet):
    fleet.lab.do("crash", "balancer:1-2")
    eventually(lambda: len(fleet.lab.ecmp()) == 1)


@pytest.mark.parametrize("fault", [restart_the_relay, lose_all_but_one])
@TRIGGER
def test_stamped_phones_are_served_once_the_cut_has_healed(fleet, trigger, fault):
    """In the control the process dies just after the cut, and not during it."""
    calls = [call for call in fleet.calls(90) if call.backend == "backend:0"]
    fleet.lab.do("partition", "balancer:0-1", "from=backend:0", f"for_s={CUT_S}")
    healed_at = time.monotonic() + CUT_S + 2
    eventually(lambda: all(balancer_metric(fleet, index, "detoured_backends") == 1 for index in (0, 1)))
    if trigger:
        fleet.lab.do("kill", "gate:0")
    time.sleep(max(0, healed_at - time.monotonic()))
    if not trigger:
        fleet.lab.do("kill", "gate:0")
        time.sleep(2)
    assert fates(calls, 10) == {"answered": len(calls)}
    fault(fleet)
    time.sleep(2)
    seen = fates(calls, 15)
    assert seen == {"answered": len(calls)}, f"BROKEN: with no cut left, the backend's connections are {seen}"
