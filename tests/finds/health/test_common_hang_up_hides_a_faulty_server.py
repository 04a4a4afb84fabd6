"""N4, H3. All three servers hang up on their clients for 4 s, as when a database that they share is down. Two recover,
and their clients stay connected. Their gates take them for one-way doors for 20 s, and count nobody as served, so the
third stays in. In the control the two never fail."""

import contextlib

from pools_kit import TRIGGER, fleet_of, outcomes


@TRIGGER
def test_a_server_that_does_not_recover_with_its_pool_is_left_out(tmp_path, trigger):
    with fleet_of(tmp_path) as fleet:
        with contextlib.ExitStack() as outage:
            for index in range(3 if trigger else 0):
                outage.enter_context(fleet.server_told("hang-up", index))
            fleet.calls(count=400, rate=100)
        with fleet.server_told("hang-up", 0):
            landed = outcomes(fleet.calls(count=900, rate=60, manner="hold"))
            complaints = fleet.ailments()
        failed = 900 - landed["backend:1"] - landed["backend:2"]
        print(landed, complaints)
        assert failed < 200, f"BROKEN: {failed} of 900 clients failed in 15 s; unhealthy backends: {complaints}"
