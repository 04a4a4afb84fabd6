"""P2, operations.md: "The other two hand over their copies and take no more changes. Stop them once it is READY", and
"the table applies" before `hover upgrade finish` too. In format 1 the other two go on taking changes. The one that
stays is ready only as a member of their cluster, and has no quorum for 100 s once they stop. If it has rebooted, it
founds a cluster of its own, and each side acknowledges changes. The control finishes the upgrade first.
"""

import re
import signal

import pytest

from control_plane import HOVER
from operator_kit import CASES, Plane, within
from releases import last_program


@CASES
@pytest.mark.parametrize("disk", ["kept", "rebooted"])
def test_an_unfinished_upgrade_shrinks_to_one_controller(tmp_path, disk, trigger):
    def adds(node, address):
        body = {"op": "add", "backends": [address], "request_id": address}
        return plane.ask(node, "/v1/changes", body)[0] == 200

    with Plane(tmp_path) as plane:
        plane.program = last_program(tmp_path)
        plane.bootstrap()
        plane.restart_on(HOVER)
        if not trigger:
            finish = "upgrade", "finish", "--force", "--backup", tmp_path / "backup"
            assert within(20, lambda: plane.cli(*finish).returncode == 0)
            plane.wait_for_voters()
        first, by_leaver, last = plane.backends(3)
        config = tmp_path / "nodes/fleet.toml"
        config.write_text(re.sub(r"(?m)^controllers = .*", f"controllers = {plane.addresses[:1]}", config.read_text()))
        plane.stop(0)
        plane.change_disk(0, disk)
        plane.start(0)
        plane.change("add", [first], nodes=[0])
        acknowledged = {first, by_leaver} if adds(1, by_leaver) else {first}
        plane.stop(1, 2)

        assert within(10, lambda: adds(0, last)), "BROKEN: it was ready, and takes no change without the others"
        lost = acknowledged - set(plane.members([0]))
        assert not lost, f"BROKEN: acknowledged, and gone: {lost}"


@pytest.mark.parametrize("leavers", ["woken", "given_up"])
def test_it_waits_for_leavers_that_are_frozen(tmp_path, leavers):
    with Plane(tmp_path) as plane:
        plane.program = last_program(tmp_path)
        plane.bootstrap()
        plane.restart_on(HOVER)
        missed, last = plane.backends(2)
        plane.stop(0)
        plane.change("add", [missed], nodes=[1, 2])
        plane.signal(signal.SIGSTOP, 1, 2)
        config = tmp_path / "nodes/fleet.toml"
        config.write_text(re.sub(r"(?m)^controllers = .*", f"controllers = {plane.addresses[:1]}", config.read_text()))
        plane.change_disk(0, "rebooted")
        plane.start(0)
        assert not within(4, lambda: plane.ask(0, "/v1/changes", {"op": "add", "backends": [last]})[0] == 200)
        assert "--bootstrap" in (tmp_path / "0.log").read_text()

        if leavers == "woken":
            plane.signal(signal.SIGCONT, 1, 2)
        else:
            plane.stop(0)
            plane.start(0, bootstrap=True)
        plane.change("add", [last], nodes=[0])
        assert leavers == "given_up" or missed in plane.members([0])
