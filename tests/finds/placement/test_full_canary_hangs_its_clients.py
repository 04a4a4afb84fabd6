"""N12, N26. A backend at its cap "passes SYNs on", and SYNs go unanswered only "when all backends are at their caps".
A port is split 80 to 20 between two uncapped backends and a canary with a cap. Once the canary is full, a fifth of the
new clients get no answer at all, however often they repeat their SYNs. In the control the cap is never reached."""

import time

from pools_kit import TRIGGER, backend, fleet_of, outcomes


@TRIGGER
def test_a_full_pool_of_a_split_leaves_its_clients_to_the_others(tmp_path, trigger):
    with fleet_of(tmp_path) as fleet:
        fleet.hover("backend", "add", backend(2), "--pool", "canary", "--max-connections", 20 if trigger else 2000)
        fleet.hover("service", "split", "default", "default=80", "canary=20")
        time.sleep(3)  # Promise 4.
        assert outcomes(fleet.calls(count=300, manner="hold", patience_s=2))["backend:2"] >= 20

        later = outcomes(fleet.calls(count=200, patience_s=15))
        print(later, fleet.exec("operator", "hover", "status").stdout)
        assert later["unanswered"] == 0, f"BROKEN: no answer in 15 s, while two backends had no cap: {later}"
