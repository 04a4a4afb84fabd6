"""P5, K2, B11, N32. The controllers lose their disks. The balancer is up, and holds two backends and a feed of blocks
that the backup lacks. Trigger: the backup is restored at once, as the manual says. A restore waits only 5 s for the
balancer's set, although that is still arriving. The balancer then goes back to the backup's set. In the control the
operator waits until the controllers have fetched the set. A slow link here stands for a feed of 900,000 prefixes."""

import time

from plane_kit import CASES, fleet, ipv6s, within


BLOCKS = 250_000


@CASES
def test_a_restore_takes_nothing_from_a_running_balancer(tmp_path, trigger):
    with fleet(tmp_path) as plane:

        def held():
            """No gate runs, so every backend in the set is silent."""
            return [plane.gauge(plane.balancers[0], f"hover_balancer_{name}")
                    for name in ("silent_backends", "blocked_prefixes")]

        plane.must("backend", "add", *plane.backends(2))
        plane.must("backup", tmp_path / "backup")
        plane.must("backend", "add", *plane.backends(2, first=2))
        for first in range(0, BLOCKS, 50_000):
            plane.post({"op": "block", "prefixes": ipv6s(50_000, first), "for_s": 3600})
        assert within(30, lambda: held() == [4, BLOCKS])

        plane.on("balancer0", "tc qdisc add dev eth0 root tbf rate 10mbit burst 128k latency 200ms")
        plane.lose_disks(0, 1, 2)
        plane.start(0, 1, 2)
        assert trigger or within(90, plane.is_ready)
        assert within(90, lambda: plane.cli("restore", tmp_path / "backup").returncode == 0)
        time.sleep(1.5)
        backends, blocks = held()
        assert (backends, blocks) == (4, BLOCKS), f"BROKEN: the balancer has {backends} backends and {blocks} blocks"
