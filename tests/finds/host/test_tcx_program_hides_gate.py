"""C1, H4, L11. A monitoring agent attaches a program to a backend's device by tcx, as current BPF libraries do. It lets
every packet pass. Such programs run before all filters, so the gate's never runs, and every connection hangs. In the
control the program leaves the verdict to whatever comes next."""

import time

from gate_kit import TRIGGER, fates, fleet  # noqa: F401
from tcx_kit import attach_tcx


@TRIGGER
def test_connections_outlive_a_tcx_program_on_the_backends_device(fleet, trigger):  # noqa: F811
    site = fleet()
    calls = site.mixed_calls(3)
    attach_tcx(site, "eth0", "ingress", trigger)
    time.sleep(2)
    seen = fates(calls, patience_s=15)
    assert seen == {"works": len(calls)}, f"BROKEN: with a program that passes everything, connections met {seen}"
