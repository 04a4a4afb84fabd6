"""C1, H4, L11. A script or an agent puts a traffic-control filter on every device of a backend, and so on `hover0`. It
drops nothing. At priority 1 it goes before the gate's, no reply leaves, and every connection hangs. In the control it
goes after the gate's."""

import time

from gate_kit import TRIGGER, fates, fleet  # noqa: F401


@TRIGGER
def test_connections_outlive_another_filter_on_the_gates_device(fleet, trigger):  # noqa: F811
    site = fleet()
    calls = site.mixed_calls(3)
    for device in "eth0", "hover0":
        site.sh(f"tc filter add dev {device} egress prio {1 if trigger else 49152} u32 match u32 0 0 flowid :1")
    time.sleep(2)
    seen = fates(calls, patience_s=15)
    assert seen == {"works": len(calls)}, f"BROKEN: with a filter that drops nothing, connections met {seen}"
