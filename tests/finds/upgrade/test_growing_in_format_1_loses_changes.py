"""P1, P2. Before `hover upgrade finish`, one controller grows to three: the new ones are started, and the old one is
restarted with the new list. Trigger: a new one has the lowest address. It founds a cluster with the other new one while
the old one's etcd is starting, and that goes on as a cluster of its own. When the new ones next restart, they join
the old cluster, which lacks every change since. No balancer runs, or it would bring back the set, but not the log.
In the control the old one has the lowest address.
"""

import re
import time

from control_plane import HOVER
from operator_kit import CASES, Plane, within
from releases import last_program


@CASES
def test_growing_to_three_controllers_in_format_1_loses_no_change(tmp_path, trigger):
    old, *new = (2, 0, 1) if trigger else (0, 1, 2)
    with Plane(tmp_path) as plane:
        config = tmp_path / "nodes/fleet.toml"
        three = config.read_text()
        config.write_text(re.sub(r"(?m)^controllers = .*", f"controllers = {[plane.addresses[old]]}", three))
        first, *later = plane.backends(4)
        plane.program = last_program(tmp_path)
        plane.start(old, bootstrap=True)
        plane.change("add", [first], nodes=[old])
        plane.stop(old)
        plane.program = HOVER
        plane.start(old)
        plane.members([old])

        config.write_text(three)
        plane.start(*new)
        time.sleep(2)
        plane.stop(old)
        plane.start(old)
        for address in later:
            plane.change("add", [address], nodes=new)
        was_ready = within(10, lambda: plane.ask(old, "/v1/status")[1].get("stale") is False)

        logged = plane.log()
        plane.kill(0, 1, 2)
        plane.start(old)
        time.sleep(3)
        plane.start(*new)
        plane.members(new)
        lost = {first, *later} - set(plane.members())
        unlogged = [line for line in logged if line not in plane.log()]
        assert was_ready and not lost and not unlogged, (
            f"BROKEN: the old one was ready: {was_ready}; backends lost: {lost}; lines of the log lost: {unlogged}")
