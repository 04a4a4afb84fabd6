"""A13, P5. A backend is undrained, and then another is drained. Trigger: the first one's gate is paused
meanwhile, and so fetches both changes at once. The controllers take that for a history that was given up, and force a
restore under a new epoch, though no disk was lost."""

import time

from operator_kit import CASES, Fleet


@CASES
def test_a_gate_that_fetches_late_causes_no_restore(lab, tmp_path, trigger):
    fleet = Fleet(lab, tmp_path, backends=3)
    first, second = (fleet.lab.address(f"backend:{index}") for index in (0, 1))
    fleet.lab.hover("backend", "drain", first)
    before = fleet.lab.hover("status")["version"]["epoch"]
    if trigger:
        fleet.lab.do("pause", "backend:0", "for_s=8")
    fleet.lab.hover("backend", "undrain", first)
    time.sleep(0.5)
    fleet.lab.hover("backend", "drain", second)
    time.sleep(12)
    log = [(entry["op"], entry["who"], entry["epoch"]) for entry in fleet.lab.hover("log")["log"]]
    assert fleet.lab.hover("status")["version"]["epoch"] == before, f"BROKEN: the log reads {log}"
