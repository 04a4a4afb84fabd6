"""P1, P7. Three controllers shrink to one with --bootstrap, since two are down. It takes a change, and the fleet later
grows back to three. Trigger: the two still have their disks. In format 1 they resume their old cluster, and the third
gives up its later one to join it. No balancer runs, or it would bring back the set, but not the log.
In the control their disks are empty.
"""

import re

import pytest
from control_plane import HOVER
from operator_kit import CASES, Plane, within
from releases import last_program


@CASES
@pytest.mark.parametrize("store_format", [1, 2])
def test_controllers_that_were_given_up_undo_nothing_when_they_return(tmp_path, store_format, trigger):
    with Plane(tmp_path) as plane:
        config = tmp_path / "nodes/fleet.toml"
        three = config.read_text()
        first, alone, last = plane.backends(3)
        plane.program = last_program(tmp_path) if store_format == 1 else HOVER
        plane.bootstrap()
        plane.change("add", [first])
        plane.restart_on(HOVER)

        plane.stop(0, 1, 2)
        config.write_text(re.sub(r"(?m)^controllers = .*", f"controllers = {plane.addresses[:1]}", three))
        plane.start(0, bootstrap=True)
        assert within(60, lambda: plane.ask(0, "/v1/status")[1].get("stale") is False)
        plane.change("add", [alone], nodes=[0])

        plane.stop(0)
        config.write_text(three)
        for node in 1, 2:
            plane.change_disk(node, "kept" if trigger else "empty")
        plane.start(0, 1, 2)
        plane.wait_for_voters()
        plane.change("add", [last])
        assert within(5, lambda: alone in plane.members()), "BROKEN: the change that the lone controller took is gone"
