"""N42, N2. A balancer whose link from the router loses large packets withdraws in about 2 s, if its peers do better. It
never does while one backend of three is drained and switched off, though that backend has no clients and the peers lose
nothing. Its clients' uploads hang. In the control the drained backend is still running."""

import time

from pools_kit import TRIGGER, fleet_of, outcomes


@TRIGGER
def test_a_lossy_balancer_withdraws_while_a_drained_backend_is_off(tmp_path, trigger):
    with fleet_of(tmp_path) as fleet:
        fleet.do("drain", "backend:2")
        if trigger:
            fleet.do("kill", "backend:2")
        time.sleep(8)
        fleet.do("lose", "router", "from=balancer:0", "over_bytes=900")
        time.sleep(10)

        landed = outcomes(fleet.calls(count=300, size=1200, patience_s=15))
        print(landed, fleet.ecmp(), fleet.metrics("balancer:0", about="balancer_fault"))
        assert landed["unanswered"] == 0, f"BROKEN: no answer in 15 s: {dict(landed)}; in service: {fleet.ecmp()}"
