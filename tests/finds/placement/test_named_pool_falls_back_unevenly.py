"""B14, H1. Three backends have weights 6, 1 and 40, and the largest crashes. The second is then due a seventh. In the
default pool, which is the control, it gets that. In a pool with any other name it gets a fifth less, or worse."""

import time

from pools_kit import TRIGGER, backend, fleet_of, outcomes


@TRIGGER
def test_the_backends_that_are_left_share_by_weight(tmp_path, trigger):
    with fleet_of(tmp_path, "--weights", "6,1,40") as fleet:
        if trigger:
            fleet.hover("backend", "add", *map(backend, range(3)), "--pool", "chat", "--force")
            fleet.hover("service", "split", "default", "chat=100")
        time.sleep(3)  # Promise 4.
        fleet.do("kill", "backend:2")
        time.sleep(10)

        landed = outcomes(fleet.calls(count=17500, rate=1000))
        print(landed)
        assert set(landed) == {"backend:0", "backend:1"}
        assert 2250 <= landed["backend:1"] <= 2750, f"BROKEN: 15,000 and 2,500 were due: {dict(landed)}"
