"""B7, B11, C1. Two backends are drained, and one is undrained. The controllers lose their disks, and the set returns
from a balancer that missed both requests. Trigger: the two gates are down until the recovery is over. The set that the
drained one holds must not drain the other again, and so reset its phones. In the control the gates stay up."""

import time

from conftest import eventually
from control_kit import LabPlane, balancers_hold_the_newest, patiently
from operator_kit import CASES, Fleet, Phones, served

PHONES = 60
DEADLINE_S = 5


@CASES
def test_an_undrain_outlasts_another_gates_older_set(lab, tmp_path, trigger):
    fleet = Fleet(lab, tmp_path, backends=3, balancers=1)
    drained, undrained = (fleet.lab.address(f"backend:{index}") for index in range(2))
    with LabPlane(fleet.lab) as plane:
        eventually(lambda: balancers_hold_the_newest(plane))
        fleet.lab.do("kill", "balancer:0")
        eventually(lambda: not plane.change("drain", [drained, undrained], force=True,
                                            deadline_s=DEADLINE_S)["unconfirmed"])
        time.sleep(1)
        eventually(lambda: not plane.change("undrain", [undrained])["unconfirmed"])
        time.sleep(1)
        for nodes in ["control:all"] + ["gate:0", "gate:1"] * trigger:
            fleet.lab.do("kill", nodes)
        fleet.lab.do("start", "balancer:0")
        time.sleep(3)
        fleet.lab.do("start", "control:all", "disk=empty")
        eventually(lambda: plane.read("/v1/status")["version"]["epoch"] > 1, 60)
        if trigger:
            fleet.lab.do("start", "gate:1")
        eventually(lambda: fleet.backend(undrained)["serving"], 60)
        phones = Phones(fleet.lab)
        dialled = phones.dial(PHONES)
        assert dialled.get("backend:1"), dialled

        if trigger:
            fleet.lab.do("start", "gate:0")
        patiently(lambda: plane.members()[drained]["state"] == "draining", 10)
        time.sleep(DEADLINE_S + 6)
        state, answers = plane.members()[undrained]["state"], phones.ask()
        assert (state, served(answers)) == ("active", served(dialled)), \
            f"BROKEN: the undrained backend is {state}, and of the phones {dialled} these are left: {answers}"
