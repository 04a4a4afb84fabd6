"""H4, L11. A tcx program that lets every packet pass is on a backend's device when its gate restarts. It hides the
gate's probes, so the backend is left out, and no phone's packet comes that would make the gate go before it. In the
control the program leaves the verdict to whatever comes next."""

import time

from conftest import eventually
from gate_kit import TRIGGER, fleet  # noqa: F401
from tcx_kit import attach_tcx, count_tcx


@TRIGGER
def test_a_gate_that_starts_behind_a_tcx_program_takes_phones(fleet, trigger):  # noqa: F811
    site = fleet(backends=2)
    site.lab.do("kill", "gate:0")
    attach_tcx(site, "eth0", "ingress", trigger)
    assert site.start_gate(15), f"BROKEN: it takes no phones, and its log says:\n{site.gate_log()}"


def test_a_firewall_that_drops_probes_leaves_a_tcx_program_first(fleet):  # noqa: F811
    site = fleet()
    attach_tcx(site, "eth0", "ingress", False)
    site.sh("nft 'table inet host { chain in { type filter hook input priority 0; tcp dport %d drop; }; }'" % site.port)
    eventually(lambda: site.gate_metric(0, "accepting") == 0)
    time.sleep(3)
    assert count_tcx(site, "eth0", "ingress") == 1
