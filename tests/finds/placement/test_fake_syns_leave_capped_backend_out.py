"""N4, H4. "Fake SYNs do not change the counts" by which a backend is left out. One backend of three has a cap of 1,000,
and holds almost no connections. A flood of 6,000 SYNs a second takes its clients away, and it is then called unhealthy,
with the advice to check the way of its replies. The control has the flood and no cap."""

import time

from pools_kit import TRIGGER, backend, fleet_of, outcomes, results


@TRIGGER
def test_a_small_flood_makes_no_backend_unhealthy(tmp_path, trigger):
    with fleet_of(tmp_path) as fleet:
        if trigger:
            fleet.hover("backend", "add", backend(0), "--max-connections", 1000)
        time.sleep(3)  # Promise 4.
        fleet.do("flood", "kind=syn", "flows=120000", "for_s=20")
        clients = fleet.start_calls(count=1800, rate=100)
        complaints, until = {}, time.monotonic() + 18
        while time.monotonic() < until:
            complaints.update(fleet.ailments())
            time.sleep(0.3)

        landed = outcomes(results(clients))
        print(landed, complaints)
        assert complaints == {}, f"BROKEN: {complaints}, and clients landed so: {dict(landed)}"
