"""N22. Under `--balance connections` a SYN flood puts every gate over its bound, so each SYN is passed on until plain
weights place it, and a backend that has just begun gets a whole share. The control has no flood."""

import time

from pools_kit import TRIGGER, fleet_of, outcomes


@TRIGGER
def test_a_new_backend_starts_slowly_in_a_flood(tmp_path, trigger):
    with fleet_of(tmp_path, "--spare-backends", 1) as fleet:
        time.sleep(3)  # So that the first backends are seen to serve already.
        fleet.hover("settings", "--slow-start-s", 600, "--balance", "connections")
        time.sleep(3)  # Promise 4.
        assert len(outcomes(fleet.calls(count=1500, rate=1000, manner="hold"))) == 3
        fleet.do("add", "backend:3")
        if trigger:
            fleet.do("flood", "kind=syn", "flows=30000", "for_s=15")
        time.sleep(4)

        landed = outcomes(fleet.calls(count=1000, rate=250, manner="hold"))
        print(landed)
        assert 0 < landed["backend:3"] <= 60, f"BROKEN: backend:3 was due about 20: {dict(landed)}"
