"""C2, L6. A balancer that is starved of CPU stays in service, since XDP forwards and its peers make its lookups. But
only its threads take the SYNs that gates pass on. Under `--balance connections` its new clients cannot connect, with
XDP and no flood. The control balances by weight, on the same 1% of a core."""

import collections
import time

from pools_kit import TRIGGER, fleet_of, outcomes


@TRIGGER
def test_clients_connect_through_a_starved_balancer(tmp_path, trigger):
    with fleet_of(tmp_path, engine="xdp") as fleet:
        fleet.hover("settings", "--balance", "connections" if trigger else "weight")
        time.sleep(3)  # Promise 4.
        assert len(outcomes(fleet.calls(count=1200, rate=600, manner="hold", patience_s=2))) == 3
        fleet.do("starve", "balancer:0", "cpu=0.01")
        time.sleep(3)

        calls = fleet.calls(count=6000, rate=600, manner="hold", patience_s=10)
        landed = outcomes(calls)
        print(landed, sorted(collections.Counter(int(took) for _, took, _ in calls).items()), fleet.ecmp())
        assert landed["unanswered"] <= 6, f"BROKEN: no answer in 10 s: {dict(landed)}; in service: {fleet.ecmp()}"
