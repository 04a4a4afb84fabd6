"""C3. Another's tcx program on a backend's device lets every packet pass, so the gate runs its own program before it.
That ends with the gate's process, and connections then hang. In the control the program leaves the verdict to whatever
comes next."""

import time

from gate_kit import TRIGGER, fates, fleet  # noqa: F401
from known import known_issue
from tcx_kit import attach_tcx


@known_issue("Backend hosts", at="BROKEN")
@TRIGGER
def test_connections_behind_a_tcx_program_outlive_the_gates_process(fleet, trigger):  # noqa: F811
    site = fleet()
    calls = site.mixed_calls(3)
    attach_tcx(site, "eth0", "ingress", trigger)
    time.sleep(2)
    assert fates(calls, patience_s=15) == {"works": len(calls)}
    with site.down("gate", 0):
        seen = fates(calls, "once more", patience_s=3)
    assert seen == {"works": len(calls)}, f"BROKEN: with the process down, connections met {seen}"
