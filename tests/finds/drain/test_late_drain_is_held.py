"""A drain that turns up after a recovery stops new connections, and resets none until someone asks again."""

import time

from conftest import eventually
from control_kit import LabPlane, balancers_hold_the_newest
from operator_kit import Fleet, Phones, served

PHONES = 20


def test_a_late_drain_is_named_and_resets_nothing_until_it_is_repeated(lab, tmp_path):
    fleet = Fleet(lab, tmp_path, backends=1, balancers=1)
    address = fleet.lab.address("backend:0")
    with LabPlane(fleet.lab) as plane:
        eventually(lambda: balancers_hold_the_newest(plane))
        phones = Phones(fleet.lab)
        assert served(phones.dial(PHONES)) == PHONES
        fleet.lab.do("stop", "balancer:0")
        eventually(lambda: not plane.read("/v1/status")["balancers"][0]["up"])
        eventually(lambda: not plane.change("drain", [address], force=True, deadline_s=5)["unconfirmed"])
        overdue_at = time.monotonic() + 5
        for nodes in "control:all", "gate:0":
            fleet.lab.do("kill", nodes)
        fleet.lab.do("start", "balancer:0")
        fleet.lab.do("start", "control:all", "disk=empty")
        assert plane.members()[address]["state"] == "active"

        fleet.lab.do("start", "gate:0")
        eventually(lambda: plane.members()[address]["held"])
        said = fleet.cli("status").stdout
        assert f"HELD: the drain or removal of {address}" in said and "NO BACKEND IS ACTIVE" in said
        metrics = fleet.lab.sh("control:0", "curl -s http://$HOVER_ADDRESS:6083/metrics").splitlines()
        assert {"hover_controller_held_backends 1", "hover_controller_emptied_pools 1"} <= set(metrics)
        time.sleep(max(0, overdue_at - time.monotonic()) + 5)
        assert served(phones.ask()) == PHONES

        plane.change("drain", [address], deadline_s=1)
        assert "HELD" not in fleet.cli("status").stdout
        eventually(lambda: plane.members()[address]["drained"])
