"""N4, H3, H4. A backend that serves nobody is left out about 1.5 s after 36 clients have failed there. One of a port's
three backends hangs up on every client. If it is a canary, in a pool of its own as in docs/services.md, it stays `up`
and keeps its clients. In the control all three are in one pool."""

import time

from pools_kit import TRIGGER, backend, fleet_of, outcomes


@TRIGGER
def test_a_backend_that_serves_nobody_is_left_out(tmp_path, trigger):
    with fleet_of(tmp_path) as fleet:
        if trigger:
            fleet.hover("backend", "add", backend(2), "--pool", "canary")
            fleet.hover("service", "split", "default", "default=67", "canary=33")
        time.sleep(3)  # Promise 4.
        with fleet.server_told("hang-up", 2):
            landed = outcomes(fleet.calls(count=1800, rate=100))
            complaints = fleet.ailments()

        failed = 1800 - landed["backend:0"] - landed["backend:1"]
        print(landed, complaints)
        assert failed < 200, f"BROKEN: {failed} of 1,800 clients failed in 18 s; unhealthy backends: {complaints}"
