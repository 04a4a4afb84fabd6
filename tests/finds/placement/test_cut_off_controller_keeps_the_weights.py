"""N22, N11. Weights by load lapse only "without a quorum". The first controller is cut off from the balancers. All
three are in the quorum, and the other two reach every node, but no weights arrive: a new backend gets no slow start.
The control cuts the third controller off instead."""

import time

from pools_kit import TRIGGER, fleet_of, outcomes


@TRIGGER
def test_weights_come_while_a_quorum_reaches_the_balancers(tmp_path, trigger):
    with fleet_of(tmp_path, "--spare-backends", 1) as fleet:
        time.sleep(3)  # So that the first backends are seen to serve already.
        fleet.hover("settings", "--slow-start-s", 600)
        time.sleep(3)  # Promise 4.
        fleet.do("partition", "control:0" if trigger else "control:2", "from=balancer:all")
        time.sleep(32)
        fleet.do("add", "backend:3")
        time.sleep(3)

        landed = outcomes(fleet.calls(count=2000, rate=1000))
        print(landed)
        assert 0 < landed["backend:3"] < 100, f"BROKEN: backend:3 was due about 40: {dict(landed)}"
