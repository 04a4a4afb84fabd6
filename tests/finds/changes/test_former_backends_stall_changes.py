"""P2, A10, F7. A fleet of 1,800 backends deploys to new addresses, and adds 30 by one command each. Trigger: it has
had 100,000 backends before, which is under a day at 5% a minute. Each add then reuses an id, and so reads every former
member again, on the controller's only thread. The controllers lose their quorum, and commands fail. The control has
had 14,500, so that ids are not yet reused. No fault."""

import time
from concurrent.futures import ThreadPoolExecutor

from plane_kit import CASES, fleet, within


@CASES
def test_a_batch_of_adds_holds_up_no_other_change(tmp_path, trigger):
    with fleet(tmp_path) as plane:
        plane.post({"op": "add", "backends": plane.backends(1800)})
        for turn in range(7 if trigger else 1):
            for op, active in ("add", 16_300), ("remove", 1800):  # These have no gates, so the answer is not awaited.
                body = {"op": op, "backends": plane.backends(14_500, 2000 + 14_500 * turn), "force": True}
                plane.ask(0, "/v1/changes", body, timeout=1)
                assert within(10, lambda: plane.read("/v1/status?backends=false")["totals"]["active"] == active)
        time.sleep(4)

        def weigh():
            began = time.monotonic()
            return plane.cli("backend", "weight", *plane.backends(1), 2).returncode, round(time.monotonic() - began, 1)

        with ThreadPoolExecutor(30) as pool:
            adds = pool.map(lambda address: plane.cli("backend", "add", address, "--force"), plane.backends(30, 1800))
            time.sleep(0.7)
            code, took = weigh()
            failed = sum(add.returncode != 0 for add in adds)
        assert code == 0 and took < 3, f"BROKEN: a weight exited {code} after {took} s, and {failed} of 30 adds failed"
