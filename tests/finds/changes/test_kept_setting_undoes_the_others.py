"""B11, K2, P9. `hover settings` has moved the service to another IPv4 address, and given it IPv6 and a longer deadline.
All three disks are lost while the balancer is down, and the fleet is founded again. Trigger: the operator adds a port
before the backup or the balancer is back. Keeping that one change puts all of fleet.toml's first settings back, by
force, so the service loses both its addresses."""

import time

import pytest
from conftest import eventually
from operator_kit import CASES, Plane


@CASES
@pytest.mark.parametrize("old_set", ["balancer", "backup"])
def test_a_port_added_after_a_founding_changes_no_other_setting(tmp_path, old_set, trigger):
    with Plane(tmp_path) as plane:
        plane.bootstrap()
        plane.start_balancers()
        plane.hover("settings", "--ipv6", "2001:db8::1", "--drain-deadline-s", "3600", "--ipv4", "192.0.2.7", "--force")
        counter = plane.change("add", plane.backends(3))["version"]["counter"]
        eventually(lambda: plane.counter_of_balancer() == counter)
        before = plane.read("/v1/settings")["settings"]
        plane.hover("backup", tmp_path / "backup")
        time.sleep(1)
        plane.stop("balancer0")
        plane.lose_disks(0, 1, 2)
        plane.bootstrap()

        if trigger:
            plane.hover("settings", "--add-port", "443")
        if old_set == "balancer":
            plane.start_balancers()
        else:
            plane.hover("restore", tmp_path / "backup")
        eventually(lambda: len(plane.members()) == 3)

        after = plane.read("/v1/settings")["settings"]
        undone = {key: (before[key], after[key]) for key in before.keys() - {"ports"} if before[key] != after[key]}
        assert not undone, f"BROKEN: acknowledged settings are undone: {undone}"
