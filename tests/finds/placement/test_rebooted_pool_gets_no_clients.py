"""B13, C1. Two controllers of three are down. The only backend of a small service reboots, and its server listens
again. Most of the fleet has not rebooted, so balancers leave that backend out, and the service takes no client until
the quorum is back. In the control one controller is down."""

import time

from conftest import eventually
from pools_kit import TRIGGER, backend, fleet_of, outcomes


@TRIGGER
def test_a_service_whose_only_backend_reboots_without_a_quorum_takes_clients(tmp_path, trigger):
    with fleet_of(tmp_path) as fleet:
        fleet.hover("backend", "add", backend(2), "--pool", "small")
        fleet.hover("service", "add", "small", "--ipv4", fleet.spare_vip, "--ports", 5222, "--pool", "small")

        def landed():
            return outcomes(fleet.calls(address=fleet.spare_vip, count=20, patience_s=4))

        eventually(lambda: landed() == {"backend:2": 20})
        fleet.do("kill", "control:0-1" if trigger else "control:0")
        time.sleep(5)
        fleet.do("kill", "backend:2")
        fleet.do("start", "backend:2")
        eventually(lambda: fleet.metrics("backend:2", about="hover_gate_accepting 1"))
        time.sleep(3)
        assert landed() == {"backend:2": 20}, "BROKEN: the service takes no clients"
