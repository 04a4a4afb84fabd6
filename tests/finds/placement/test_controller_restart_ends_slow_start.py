"""N22. With `--slow-start-s 600`, a new backend's share is limited for 600 s. A restart of the first controller, with
the other two up throughout, gives it its whole share at once. The control restarts the third controller."""

import time

from pools_kit import TRIGGER, fleet_of, outcomes


@TRIGGER
def test_a_slow_start_outlasts_a_controllers_restart(tmp_path, trigger):
    with fleet_of(tmp_path, "--spare-backends", 1) as fleet:
        time.sleep(3)  # So that the first backends are seen to serve already.
        fleet.hover("settings", "--slow-start-s", 600)
        time.sleep(3)
        fleet.do("add", "backend:3")
        time.sleep(3)
        assert 0 < outcomes(fleet.calls(count=2000, rate=1000))["backend:3"] < 100
        fleet.do("stop", "control:0" if trigger else "control:2", "for_s=1")
        time.sleep(20)

        landed = outcomes(fleet.calls(count=2000, rate=1000))
        print(landed)
        assert landed["backend:3"] < 100, f"BROKEN: 30 s into a slow start of 600 s, about 45 were due: {dict(landed)}"
