"""P1, A13, operations.md: "The other two hand over their copies". Three controllers shrink to one, and both leavers run
and answer throughout. The one that stays does not ask them, if its last cluster had only two members or its disk is
empty. Their log is lost. A change that no balancer has is lost too, unless a greeting brings it before they stop.
"""

import os
import re
import signal
import subprocess
import time

import pytest

from conftest import eventually
from operator_kit import CASES, Plane


@CASES
@pytest.mark.parametrize("stayer", ["cluster_of_two", "empty_disk"])
def test_the_controller_that_stays_takes_the_leavers_copies(tmp_path, stayer, trigger):
    def is_ready(node):
        return "hover_controller_quorum 1" in plane.metrics(plane.addresses[node])

    with Plane(tmp_path) as plane:
        plane.bootstrap()
        first, second = plane.backends(2)
        plane.change("add", [first])
        if trigger and stayer == "cluster_of_two":
            plane.stop(2)
            etcd = subprocess.check_output(["ps", "-o", "pid=", "--ppid", str(plane.processes[0].pid)])
            os.kill(int(etcd), signal.SIGKILL)
            eventually(lambda: (tmp_path / "0.log").read_text().count("one of the first members") > 1)
            plane.change("weight", [first], nodes=[0], weight=2)
            plane.stop(0)
            plane.start(2)
        else:
            plane.stop(0)
        plane.change("add", [second], nodes=[1, 2])
        logged = plane.read("/v1/log", nodes=[1, 2])["log"]

        config = tmp_path / "nodes/fleet.toml"
        config.write_text(re.sub(r"(?m)^controllers = .*", f"controllers = {plane.addresses[:1]}", config.read_text()))
        plane.change_disk(0, "empty" if trigger and stayer == "empty_disk" else "kept")
        plane.start(0)
        eventually(lambda: is_ready(0))
        plane.stop(1, 2)
        time.sleep(3)

        backends = [one["address"] for one in plane.ask(0, "/v1/backends")[1].get("backends", [])]
        log = plane.ask(0, "/v1/log")[1].get("log", [])
        lost = [one for one in (first, second) if one not in backends], sum(one not in log for one in logged)
        assert lost == ([], 0), f"BROKEN: the backends {lost[0]} are gone, and {lost[1]} lines of the log"
