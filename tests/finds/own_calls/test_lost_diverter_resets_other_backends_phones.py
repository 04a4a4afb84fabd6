"""C1, K7, L11, N18. A gate shares a host with a balancer. Its filter that hands packets to the balancer goes while the
host still has the service's addresses: by the manual's own steps for taking a gate away, or because something removes
the device's filters. The host's kernel then resets other backends' phones. In the control the same is done on a backend
that has a host of its own."""

import time

import pytest

from site_kit import BALANCER, CONTROLLER, LODGER, TRIGGER, site, talking  # noqa: F401
from hosts import BACKENDS, IPV4, IPV6, PHONES, manual

STOP = "'kill $(cat /run/gate.pid); sleep 1'"  # These hosts have no units.


@pytest.mark.parametrize("way", ["taken-away", "filters-removed"])
@TRIGGER
def test_a_gate_on_a_balancers_host_loses_its_filters(site, trigger, way):  # noqa: F811
    site.start("--interface none")
    site.start_gate(BACKENDS[0])
    site.operate(f"backend add {BACKENDS[0]} --wait")
    calls = site.calls(PHONES, [IPV4, IPV6] * 100)
    host, gate = (BALANCER, LODGER) if trigger else (BACKENDS[1], BACKENDS[1])
    site.start_lodger() if trigger else site.start_gate(host)
    site.operate(f"backend add {gate} --wait")
    with talking(calls) as broken:
        if way == "taken-away":
            site.operate(f"backend remove {gate} --wait")
            assert not broken
            step = manual()["Take a gate away"][-1].replace("systemctl disable --now windhover-gate", STOP)
            site.sh(CONTROLLER, f"ADDRESS={host}\n{step}")
        else:
            site.sh(host, "tc qdisc del dev eth0 clsact")
        time.sleep(2)
    assert not broken, f"BROKEN: {len(broken)} of {len(calls)} phones of another backend: {set(broken.values())}"
