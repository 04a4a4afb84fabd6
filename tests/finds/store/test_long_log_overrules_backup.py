"""B11, K2. The controllers and the balancer boot from old disks, and the newest backup is restored before any request,
as the manual says. Trigger: the backup's log no longer reaches back to the disks, since 10,000 requests came in
between, or a recovery from the balancer. The restore exits 0, and the old disks overrule the backup."""

from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

import pytest
from conftest import eventually
from operator_kit import CASES, Plane

NODES = (0, 1, 2, "balancer0")
CLIENTS = 40


def ask_often(plane, address, count):
    def ask(client):
        body = {"op": "weight", "backends": [address], "weight": 2}
        with closing(plane.connect(client % 3)) as link:
            for _ in range(count // CLIENTS):
                if plane.ask(client % 3, "/v1/changes", body, connection=link)[0] != 200:
                    link.close()
                    plane.change("weight", [address], weight=2)

    with ThreadPoolExecutor(CLIENTS) as pool:
        list(pool.map(ask, range(CLIENTS)))


def start_all(plane):
    plane.start_balancers()
    plane.start(0, 1, 2)
    plane.wait_for_voters()
    eventually(lambda: plane.read("/v1/status")["balancers"][0]["up"])


@CASES
@pytest.mark.parametrize("between", ["requests", "recovery"])
def test_the_newest_backup_mends_old_disks(tmp_path, between, trigger):
    with Plane(tmp_path) as plane:
        plane.bootstrap()
        plane.start_balancers()
        drained, removed, weighed = backends = plane.backends(3)
        counter = plane.change("add", backends)["version"]["counter"]
        eventually(lambda: plane.counter_of_balancer() == counter)
        plane.stop(*NODES)
        for node in NODES:
            plane.save_disk(node)
        start_all(plane)

        if between == "requests":
            ask_often(plane, weighed, 10_000 if trigger else 9_000)
        elif trigger:
            plane.lose_disks(0, 1, 2)
            plane.start(0, 1, 2)
            plane.wait_for_voters()
        plane.change("weight", [weighed], weight=3)
        plane.change("drain", [drained])
        plane.change("remove", [removed])
        plane.hover("backup", tmp_path / "backup")

        plane.kill(*NODES)
        for node in NODES:
            plane.change_disk(node, "old")
            plane.change_disk(node, "rebooted")
        start_all(plane)
        said = plane.hover("restore", tmp_path / "backup")
        found = [(one["state"], one["weight"]) for one in map(plane.members().get, backends)]
        assert found == [("draining", 1), ("leaving", 1), ("active", 3)], f"BROKEN: {found} after: {said}"
