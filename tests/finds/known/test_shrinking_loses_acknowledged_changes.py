"""B11, P1. Three controllers shrink to one, as operations.md says. The two that leave are paused while the one that
stays starts. It asks them once, and goes on alone. Once it is ready they are switched off. A change that they
acknowledged during its restart is gone, unless a balancer has it."""

import re
import signal
import time

import pytest

from known import known_issue
from stream_kit import TRIGGER
from operator_kit import Plane

pytestmark = known_issue("Lost changes", at="BROKEN")


@TRIGGER
@pytest.mark.parametrize("balancer", ["no_balancer", "balancer"])
def test_shrinking_keeps_every_acknowledged_change(tmp_path, balancer, trigger):
    with Plane(tmp_path) as plane:
        plane.bootstrap()
        if balancer == "balancer":
            plane.start_balancers()
            time.sleep(2)
        before, alone = plane.backends(2)
        plane.stop(0)
        plane.change("add", [before], nodes=[1, 2])
        config = tmp_path / "nodes/fleet.toml"
        config.write_text(re.sub(r"(?m)^controllers = .*", f"controllers = {plane.addresses[:1]}", config.read_text()))
        if trigger:
            plane.signal(signal.SIGSTOP, 1, 2)
        paused = time.monotonic()
        plane.start(0)
        plane.change("add", [alone], nodes=[0])
        print(f"the one that stays was ready after {time.monotonic() - paused:.1f} s")
        acknowledged = {before, alone}
        plane.kill(1, 2)
        time.sleep(3)
        lost = acknowledged - set(plane.members([0]))
        print(len(acknowledged), "acknowledged; lost:", lost)
        assert not lost, f"BROKEN: {len(lost)} of {len(acknowledged)} acknowledged additions are gone"
