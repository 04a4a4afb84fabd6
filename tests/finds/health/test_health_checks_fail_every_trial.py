"""N4, B14. A backend that was left out gets clients again after 5 s, and stays in if it serves them. One server of
three hangs up on its clients for 4 s, as at its limit on open files, and is then sound. Most connections are monitors'
TCP health checks. Those fail each of its trials, so it stays out. The control has the fault and no health checks."""

import time

from pools_kit import TRIGGER, backend, fleet_of, outcomes, results


@TRIGGER
def test_a_mended_backend_gets_its_share_again(tmp_path, trigger):
    with fleet_of(tmp_path) as fleet:
        if trigger:
            checks = fleet.start_calls(count=8000, rate=200, manner="check")
        with fleet.server_told("hang-up", 0):
            fleet.calls(count=200, rate=50)
            assert list(fleet.ailments()) == [backend(0)]
        time.sleep(5)

        landed = outcomes(fleet.calls(count=1500, rate=50))
        complaints = fleet.ailments()
        print(landed, complaints, trigger and outcomes(results(checks)))
        assert all(outcome.startswith("backend") for outcome in landed)
        assert landed["backend:0"] >= 400, f"BROKEN: each was due 500: {dict(landed)}, and {complaints}"
