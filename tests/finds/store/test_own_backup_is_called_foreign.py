"""K1, K2. The service's address was once changed by `hover settings`. After a power cut one controller stays down, and
the manual's recovery begins with a backup, before any balancer is up. The backup is labelled with fleet.toml's address.
Once a balancer has given the fresh controllers the real one, they refuse it as another fleet's.
The control sets another MTU instead.
"""

from conftest import eventually
from operator_kit import CASES, Plane, within


@CASES
def test_a_backup_that_was_taken_without_a_quorum_is_restored(tmp_path, trigger):
    with Plane(tmp_path) as plane:
        plane.bootstrap()
        plane.start_balancers()
        plane.hover("settings", *(["--ipv4", "192.0.2.77", "--force"] if trigger else ["--mtu", "1450"]))
        counter = plane.change("add", plane.backends(1))["version"]["counter"]
        eventually(lambda: plane.counter_of_balancer() == counter)
        plane.stop("balancer0")
        plane.kill(0, 1, 2)
        for node in 0, 1:
            plane.change_disk(node, "rebooted")
        plane.start(0, 1)
        assert within(20, lambda: plane.cli("backup", tmp_path / "backup").returncode == 0)

        plane.start_balancers()
        plane.lose_disks(0, 1)
        plane.start(0, 1, bootstrap=True)
        eventually(lambda: plane.members([0]) and plane.members([1]))
        restore = plane.cli("restore", tmp_path / "backup")
        assert restore.returncode == 0, f"BROKEN: {restore.stderr}"
