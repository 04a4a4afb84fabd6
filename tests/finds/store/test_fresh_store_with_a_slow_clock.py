"""P4. Two controllers lose their disks and start afresh without the third, and one of their clocks is behind. Trigger:
they are asked for a change before the backup is restored. If they date it before the old store's, that undoes it on its
return. So two whose clocks differ may refuse until the third is back. If they are equally behind, it must last."""

import time
import uuid

import pytest
from control_plane import backend
from recovery_kit import YEARS_BEHIND, SkewedPlane

HOUR = 1 / 8760


@pytest.mark.parametrize("years, restores_first", [
    pytest.param((0, 0, -HOUR), False, id="trigger"),
    pytest.param((0, -HOUR, -HOUR), False, id="equally_behind"),
    pytest.param((0, 0, -HOUR), True, id="control"),
    pytest.param((0, 7, YEARS_BEHIND), False, id="both_wrong"),
    pytest.param((7, -7, -7), True, id="all_wrong")])
def test_change_outlasts_the_old_stores_return(tmp_path, years, restores_first):
    with SkewedPlane(tmp_path) as plane:
        plane.bootstrap()
        plane.change("add", [backend(0)], weight=1)
        backup = plane.read("/v1/backup")
        plane.kill(0)
        plane.lose_disks(1, 2)
        plane.years = years
        plane.start(1, 2, bootstrap=True)
        if restores_first:
            plane.insist("/v1/restore", {**backup, "request_id": uuid.uuid4().hex}, (1, 2))
        plane.read("/v1/log", (1, 2))
        change = {"op": "add", "backends": [backend(0)], "weight": 2, "request_id": "later"}
        until = time.monotonic() + 5
        while (status := plane.ask(1, "/v1/changes", change)[0]) != 200 and time.monotonic() < until:
            time.sleep(0.05)
        if status != 200 and years[1] == years[2]:
            plane.insist("/v1/changes", change, (1, 2))
        elif status != 200:
            assert status == 503 and "clocks" in plane.read("/v1/status", (1, 2))["changes_wait"]
        plane.start(0)
        plane.wait_for_voters()
        if status != 200 and years[1] != years[2]:
            plane.insist("/v1/changes", change)
        weights = [plane.members([node])[backend(0)]["weight"] for node in range(3)]
        assert weights == [2, 2, 2], "BROKEN: an acknowledged change was undone by an earlier one"
