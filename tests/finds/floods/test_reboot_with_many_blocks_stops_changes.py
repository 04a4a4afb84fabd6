"""P3, P2, N34. The fleet holds 950,000 blocked IPv6 addresses, and each controller's link carries 100 Mbit/s, so the
store of 17 MB crosses it in 1.4 s. Trigger: one controller reboots. It fences the two that were serving. All three then
propose the whole store to the new etcd, again after each timeout, and found yet another before any proposal is through.
Changes stop for tens of seconds, not 1 s. In the control that controller is only killed and started again."""

import time

from plane_kit import CASES, fleet, ipv6s, within


@CASES
def test_changes_go_on_after_one_reboot(tmp_path, trigger):
    with fleet(tmp_path) as plane:
        plane.must("backend", "add", *plane.backends(1))
        for first in range(0, 950_000, 50_000):
            plane.post({"op": "block", "prefixes": ipv6s(50_000, first), "for_s": 3600})
        for node in plane.nodes:
            plane.on(node, "tc qdisc add dev eth0 root tbf rate 100mbit burst 128k latency 20ms")
        takes_a_change = lambda: plane.cli("backend", "weight", *plane.backends(1), 2).returncode == 0  # noqa: E731
        assert within(10, takes_a_change), "changes stopped before the fault"

        plane.power_off(2) if trigger else plane.kill(2)
        assert within(10, takes_a_change), "two controllers took no change"
        plane.start(2)
        time.sleep(3)
        resumed = within(20, takes_a_change)
        foundings = (tmp_path / "0.log").read_text().count("one of the first members") - 1
        assert resumed, f"BROKEN: all three run, and took no change in 20 s; foundings of etcd: {foundings}"
