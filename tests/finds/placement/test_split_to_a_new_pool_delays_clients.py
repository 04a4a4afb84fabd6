"""A split gives a port to a pool that has never had the address. Balancers send SYNs there before its gates have opened
the door, and those clients wait for their second SYN. In the control the pool had 0% before."""

import time

from known import known_issue
from pools_kit import TRIGGER, backend, fleet_of, results


@known_issue("Service addresses", at="BROKEN")
@TRIGGER
def test_no_client_waits_for_a_new_pools_gates(tmp_path, trigger):
    with fleet_of(tmp_path) as fleet:
        fleet.hover("backend", "add", backend(2), "--pool", "green")
        if not trigger:
            fleet.hover("service", "split", "default", "default=100", "green=0")
        time.sleep(3)
        clients = fleet.start_calls(count=900, rate=300)
        time.sleep(1)
        fleet.hover("service", "split", "default", "green=100", "--force")
        late = sum(seconds > 0.9 for _, seconds, _ in results(clients))
        assert late == 0, f"BROKEN: {late} clients waited for a second SYN"
