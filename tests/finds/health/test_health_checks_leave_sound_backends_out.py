"""N4, H4. A backend that is sent few clients, or passes them on by design, is not to be blamed. There is no fault here.
A fleet balances by connections and grows from two backends to four. Monitors make plain TCP health checks, which
connect and close. The two old backends are then left out as `hanging_up`. The control has no health checks."""

import time

from pools_kit import TRIGGER, fleet_of, outcomes, results


@TRIGGER
def test_health_checks_make_no_backend_unhealthy(tmp_path, trigger):
    with fleet_of(tmp_path, "--spare-backends", 2, backends=2) as fleet:
        fleet.hover("settings", "--balance", "connections")
        time.sleep(3)  # Promise 4.
        assert len(outcomes(fleet.calls(count=1000, rate=1000, manner="hold"))) == 2
        if trigger:
            checks = fleet.start_calls(count=6000, rate=150, manner="check")
        clients = fleet.start_calls(count=2000, rate=50, manner="hold")
        time.sleep(6)
        fleet.do("add", "backend:2-3")
        time.sleep(2)
        complaints, until = {}, time.monotonic() + 32
        while time.monotonic() < until:
            complaints.update(fleet.ailments())
            time.sleep(0.3)

        landed = outcomes(results(clients))
        assert not trigger or outcomes(results(checks)) == {"sent": 6000}
        print(landed, complaints)
        assert all(outcome.startswith("backend") for outcome in landed)
        assert complaints == {}, f"BROKEN: every client was served, and yet: {complaints}"
