"""B11, K2. All disks are lost while the balancer with the newest set is down, and a backup is restored. No change is
asked for, so that balancer's set should still win when it returns. Trigger: a setting was changed once, long before.
The restore then opens an epoch, and the drain and the add that only that balancer holds are lost."""

import pytest
from conftest import eventually
from operator_kit import CASES, Plane, within


@CASES
@pytest.mark.parametrize("first", ["lagging_balancer", "older_backup"])
def test_a_restore_leaves_a_silent_balancers_set_its_chance(tmp_path, first, trigger):
    with Plane(tmp_path, balancers=2) as plane:

        def start_balancer(index):
            flags = ["--threads", "1", "--interface", "none"]
            plane.launch(f"balancer{index}", "balancer", plane.balancers[index], *flags)

        def reach(index, answer):
            eventually(lambda: plane.counter_of_balancer(index) == answer["version"]["counter"])

        plane.bootstrap()
        plane.start_balancers()
        drained, *_ = backends = plane.backends(3)
        plane.change("add", backends)
        if trigger:
            plane.hover("settings", "--add-ports", "443")
        reach(0, plane.change("add", plane.backends(1, first=3)))
        plane.stop("balancer0")
        plane.hover("backup", tmp_path / "older")
        plane.change("add", plane.backends(1, first=4))
        plane.hover("backup", tmp_path / "backup")
        plane.change("drain", [drained])
        reach(1, plane.change("add", plane.backends(1, first=5)))
        plane.stop("balancer1")

        plane.lose_disks(0, 1, 2)
        if first == "lagging_balancer":
            start_balancer(0)
        plane.start(0, 1, 2)
        if first == "older_backup":
            plane.insist("/v1/restore", (tmp_path / "older").read_bytes())
        eventually(lambda: len(plane.members()) == 4)
        said = plane.hover("restore", tmp_path / "backup")

        start_balancer(1)
        assert within(15, lambda: len(plane.members()) == 6), f"BROKEN: an acknowledged add is gone after: {said}"
        assert plane.members()[drained]["state"] == "draining"
