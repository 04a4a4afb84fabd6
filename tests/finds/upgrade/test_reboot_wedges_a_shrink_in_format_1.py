"""P3, operations.md: "The other two hand over their copies ... It waits until it has reached both." Before `hover
upgrade finish`, the controller that stays removes the others from etcd, and only then notes that they have left.
Trigger: its host reboots in between. It then waits for their quorum for ever, though both are up and answer. The same
can follow a reboot once it is ready, while the others still run: one whose etcd crashed on its removal keeps its disk,
and is taken for a leaver again. In the control they are stopped before the reboot.
"""

import re
import time

import pytest
from control_plane import HOVER
from operator_kit import CASES, Plane, within
from releases import last_program


@CASES
@pytest.mark.parametrize("moment", ["midway", "ready"])
def test_a_shrink_in_format_1_ends_after_a_reboot_of_the_one_that_stays(tmp_path, moment, trigger):
    def adds(address):
        return plane.ask(0, "/v1/changes", {"op": "add", "backends": [address], "request_id": address})[0] == 200

    with Plane(tmp_path) as plane:
        plane.program = last_program(tmp_path)
        plane.bootstrap()
        plane.restart_on(HOVER)
        first, second, last = plane.backends(3)
        plane.change("add", [first])
        config = tmp_path / "nodes/fleet.toml"
        config.write_text(re.sub(r"(?m)^controllers = .*", f"controllers = {plane.addresses[:1]}", config.read_text()))
        plane.stop(0)
        plane.start(0)
        assert within(30, lambda: "removes the members" in (tmp_path / "0.log").read_text())
        if trigger and moment == "midway":
            time.sleep(0.25)
        else:
            plane.change("add", [second], nodes=[0])
        if not trigger:
            plane.stop(1, 2)
        plane.kill(0)
        plane.change_disk(0, "rebooted")
        plane.start(0)
        assert within(25, lambda: adds(last)), "BROKEN: changes wait for good"
