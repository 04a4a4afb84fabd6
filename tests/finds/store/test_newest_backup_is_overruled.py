"""K2: a restore commits the newest of the backup's, etcd's and the balancers' sets. All three disks are lost.
Triggers: an older backup is restored first; or the only balancer that runs was down for the last changes. Either gives
an old set a new epoch. The newest backup is then restored with exit 0, and none of its later changes comes back.
"""

import pytest
from conftest import eventually
from operator_kit import CASES, Plane


@CASES
@pytest.mark.parametrize("first", ["older_backup", "lagging_balancer"])
def test_a_restore_brings_back_the_changes_that_only_the_backup_has(tmp_path, first, trigger):
    with Plane(tmp_path) as plane:
        plane.bootstrap()
        plane.start_balancers()
        counter = plane.change("add", plane.backends(2))["version"]["counter"]
        eventually(lambda: plane.counter_of_balancer() == counter)
        plane.hover("backup", tmp_path / "older")
        plane.stop("balancer0")
        for address in plane.backends(10, first=2):
            plane.change("add", [address])
        plane.hover("backup", tmp_path / "newest")

        plane.lose_disks(0, 1, 2)
        from_balancer = trigger and first == "lagging_balancer"
        if from_balancer:
            plane.start_balancers()
        plane.start(0, 1, 2, bootstrap=not from_balancer)
        plane.wait_for_voters()
        plane.read("/v1/log")
        if trigger and first == "older_backup":
            plane.hover("restore", tmp_path / "older")
        said = plane.hover("restore", tmp_path / "newest")

        assert len(plane.members()) == 12, f"BROKEN: {len(plane.members())} of 12 backends after: {said}"
