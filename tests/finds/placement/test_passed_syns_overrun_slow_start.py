"""N22. A backend that begins to serve "gets at most a sixteenth of its share". Under `--balance connections` the other
gates pass their SYNs on to it, and it gets most of a whole share from its first seconds. The control balances by
weight."""

import time

from pools_kit import TRIGGER, fleet_of, outcomes


@TRIGGER
def test_a_new_backend_starts_slowly(tmp_path, trigger):
    with fleet_of(tmp_path, "--spare-backends", 1) as fleet:
        time.sleep(3)  # So that the first backends are seen to serve already.
        fleet.hover("settings", "--slow-start-s", 600, "--balance", "connections" if trigger else "weight")
        time.sleep(3)  # Promise 4.
        assert len(outcomes(fleet.calls(count=3000, rate=1000, manner="hold"))) == 3
        fleet.do("add", "backend:3")
        time.sleep(3)

        landed = outcomes(fleet.calls(count=3000, rate=500, manner="hold"))
        print(landed)
        assert 0 < landed["backend:3"] <= 125, f"BROKEN: backend:3 was due about 60: {dict(landed)}"
