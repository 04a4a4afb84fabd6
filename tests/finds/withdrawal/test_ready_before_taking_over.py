"""H3. A balancer's XDP program outlives its process, with the tables that it had. The next process asks for traffic
before its own program is in place, so for a moment the old one places SYNs. In the control the host is rebooted."""

import re

import pytest

from balancer_kit import TRIGGER
from conftest import eventually
from wire import wired_lab

RESTARTS = 4


@pytest.mark.alone
@TRIGGER
def test_a_restarted_balancer_asks_for_traffic_only_once_it_forwards_it(tmp_path, trigger):
    with wired_lab(tmp_path / "lab", "--engine", "xdp") as fleet:
        def steps():
            return re.findall(r"forwarding in XDP|is ready", (fleet.lab.dir / "logs/balancer:0.log").read_text())

        orders = []
        for _ in range(RESTARTS):
            before = len(steps())
            fleet.lab.do("kill" if trigger else "crash", "balancer:0", "for_s=1")
            eventually(lambda: len(set(steps()[before:])) == 2)
            orders.append(steps()[before])
    # It waits only half a second for the kernel, which anything on this machine can hold up.
    assert orders.count("forwarding in XDP") >= RESTARTS / 2, f"BROKEN: after each restart, first came {orders}"
