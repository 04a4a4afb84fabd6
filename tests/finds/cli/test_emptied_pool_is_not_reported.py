"""N39, A17. `hover_controller_emptied_pools` counts "pools that have no active backend since drains turned up late",
and `WindhoverPoolEmptied` pages on it. Trigger: another pool has an active backend, which hides the emptied one.
"""

from operator_kit import CASES, Plane, within


@CASES
def test_a_pool_that_a_late_drain_empties_is_reported(tmp_path, trigger):
    with Plane(tmp_path) as plane:
        plane.bootstrap()
        media, chat = plane.backends(2)
        plane.change("add", [media], pool="media")
        plane.hover("service", "add", "media", "--ipv4", "192.0.2.2", "--ports", "443", "--pool", "media")
        if trigger:
            plane.change("add", [chat])
        plane.change("drain", [media], force=True)
        plane.hover("backup", tmp_path / "backup")
        plane.lose_disks(0, 1, 2)
        plane.start(0, 1, 2)
        assert within(30, lambda: plane.cli("restore", tmp_path / "backup").returncode == 0)
        assert plane.members([0])[media]["held"]

        is_told = within(3, lambda: "hover_controller_emptied_pools 1" in plane.metrics(plane.addresses[0]))
        assert is_told, "BROKEN: the pool media has no active backend, and the alert's gauge is 0"
