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
from control_kit import balancers_hold_the_newest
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


@pytest.mark.parametrize("leavers", ["wake", "are_gone"])
def test_an_empty_controller_waits_for_silent_leavers(tmp_path, leavers):
    """The balancer's copy lacks their last change. It must not pass for the fleet's newest."""
    def listed():
        return set(plane.members([0]))

    def has_decided():
        answer = plane.ask(0, "/v1/status")[1]
        return answer.get("stale") is False or "--bootstrap" in (answer.get("changes_wait") or "")

    with Plane(tmp_path) as plane:
        plane.start_balancers()
        plane.bootstrap()
        first, second = plane.backends(2)
        plane.change("add", [first])
        eventually(lambda: balancers_hold_the_newest(plane))
        plane.stop("balancer0")
        plane.lose_disks(0)
        plane.change("add", [second], nodes=[1, 2])
        plane.signal(signal.SIGSTOP, 1, 2)

        config = tmp_path / "nodes/fleet.toml"
        config.write_text(re.sub(r"(?m)^controllers = .*", f"controllers = {plane.addresses[:1]}", config.read_text()))
        plane.start_balancers()
        plane.start(0)
        eventually(has_decided, 30)
        time.sleep(1)
        status = plane.ask(0, "/v1/status")[1]
        assert status["stale"] and "--bootstrap" in status["changes_wait"], "BROKEN: it serves without their changes"
        if leavers == "wake":
            plane.signal(signal.SIGCONT, 1, 2)
            assert listed() == {first, second}
        else:
            plane.kill(0, 1, 2)
            plane.start(0, bootstrap=True)
            eventually(lambda: listed() == {first})

        # The shrink is now over, so a further loss needs nobody's word.
        expected = listed()
        eventually(lambda: plane.read("/v1/status", [0])["balancers"][0]["lag"] == 0)
        plane.kill(*(node for node in range(3) if node in plane.processes))
        plane.change_disk(0, "empty")
        plane.start(0)
        eventually(lambda: listed() == expected)
