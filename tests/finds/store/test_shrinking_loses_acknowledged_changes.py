"""B11, P1. Three controllers shrink to one, as operations.md says. The two that leave are paused while the one that
stays starts. Once it has taken a change they are switched off. If it went on without them, a change that they
acknowledged during its restart is gone, unless a balancer has it."""

import re
import signal
import time

import pytest

from stream_kit import TRIGGER
from operator_kit import Plane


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
        plane.start(0)
        until, add = time.monotonic() + 12, {"op": "add", "backends": [alone], "request_id": "alone"}
        while (status := plane.ask(0, "/v1/changes", add)[0]) != 200 and time.monotonic() < until:
            time.sleep(0.05)
        if status != 200:  # It may refuse for as long as the leavers are paused, and no longer.
            assert trigger and status == 503
            plane.signal(signal.SIGCONT, 1, 2)
            plane.insist("/v1/changes", add, [0])
        acknowledged = {before, alone}
        plane.kill(1, 2)
        time.sleep(3)
        lost = acknowledged - set(plane.members([0]))
        print(len(acknowledged), "acknowledged; lost:", lost)
        assert not lost, f"BROKEN: {len(lost)} of {len(acknowledged)} acknowledged additions are gone"
