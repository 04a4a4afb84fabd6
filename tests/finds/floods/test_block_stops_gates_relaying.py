"""P4, B12. A balancer is cut off from the controllers and its peer, but reaches every gate, so it gets changes from
them. Trigger: someone blocks one unrelated prefix meanwhile. Gates hold no blocks and a balancer takes only a whole
copy, so from then on no backend change reaches it, although the gates have each. The control blocks nothing."""

import re
import time

from plane_kit import CASES, within

METRICS = "import urllib.request as u, sys; print(u.build_opener(u.ProxyHandler({})).open(sys.argv[1]).read().decode())"


def gauge(fleet, node, name):
    text = fleet.exec(node, "python3", "-c", METRICS, f"http://{fleet.address(node)}:6083/metrics").stdout
    return int(float(re.search(rf"(?m)^{name} (\S+)$", text)[1]))


@CASES
def test_a_cut_off_balancer_gets_backend_changes_from_gates(lab, trigger):
    fleet = lab(balancers=2, backends=3)
    backend = fleet.address("backend:0")
    fleet.do("partition", "balancer:0", "from=control:0-2,balancer:1", "for_s=60")
    time.sleep(3)
    if trigger:
        fleet.hover("block", "add", "198.51.100.0/24", "--for-s", "1")
    version = fleet.hover("backend", "weight", backend, "10")["version"]["counter"]

    table = lambda: gauge(fleet, "balancer:0", "hover_balancer_table_version")  # noqa: E731
    arrived = within(15, lambda: table() >= version)
    assert gauge(fleet, "backend:0", "hover_gate_set_version") >= version
    assert fleet.address("balancer:0") in fleet.ecmp()
    assert arrived, f"BROKEN: after 15 s the gate has version {version}, and the balancer still forwards by {table()}"
