"""N22, B14. A slow start is for "a backend that begins to serve". One controller of three cannot reach one gate for
2 s. That backend serves all the while, and every balancer reaches it. It is then put on a sixteenth of its share, and
the slow start runs its whole length. The control cuts another controller off in the same way."""

import time

from pools_kit import TRIGGER, fleet_of, outcomes


@TRIGGER
def test_a_backend_that_never_stopped_serving_keeps_its_share(tmp_path, trigger):
    with fleet_of(tmp_path) as fleet:
        time.sleep(3)  # So that the first backends are seen to serve already.
        fleet.hover("settings", "--slow-start-s", 600)
        time.sleep(3)
        fleet.do("partition", "control:0" if trigger else "control:2", "from=backend:0", "for_s=2")
        time.sleep(14)

        landed = outcomes(fleet.calls(count=7500, rate=1000))
        print(landed)
        assert fleet.ailments() == {}
        assert landed["backend:0"] >= 2250, f"BROKEN: each backend was due 2,500: {dict(landed)}"
