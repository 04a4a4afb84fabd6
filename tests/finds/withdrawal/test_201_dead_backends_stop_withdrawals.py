"""N2. A balancer that has no way to the gates withdraws if its peers reach them. But while more than 200 members are
silent, as after the loss of a zone, no peer counts as doing better, whatever the fault. The balancer stays, and its
clients hang. In the control 150 are silent. The silent members' hosts were never started."""

import time

from pools_kit import TRIGGER, fleet_of, outcomes


@TRIGGER
def test_a_balancer_that_reaches_no_gate_withdraws(tmp_path, trigger):
    with fleet_of(tmp_path) as fleet:
        fleet.hover("backend", "add", *(f"10.128.8.{index + 1}" for index in range(201 if trigger else 150)),
                    "--pool", "west")
        time.sleep(8)
        fleet.do("partition", "balancer:0", "from=backend:all")
        fleet.do("partition", "balancer:0", "from=balancer:1-2")
        time.sleep(12)

        landed = outcomes(fleet.calls(count=300, patience_s=12))
        print(landed, fleet.ecmp())
        assert landed["unanswered"] == 0, f"BROKEN: no answer in 12 s: {dict(landed)}; in service: {fleet.ecmp()}"
