"""L7, N11. A cut between a balancer and a gate is detoured within 0.5 s. But under `--balance connections`, gates drop
the SYNs that were passed on through the detour, for as long as the cut lasts. Their clients wait 4 s or more to
connect. The control has no cut."""

import collections
import time

from pools_kit import TRIGGER, fleet_of, outcomes


@TRIGGER
def test_clients_connect_at_once_while_a_cut_is_detoured(tmp_path, trigger):
    with fleet_of(tmp_path) as fleet:
        fleet.hover("settings", "--balance", "connections")
        time.sleep(3)  # Promise 4.
        assert len(outcomes(fleet.calls(count=900, rate=500, manner="hold"))) == 3
        if trigger:
            fleet.do("partition", "balancer:0", "from=backend:0")
        time.sleep(5)

        calls = fleet.calls(count=1000, rate=200, manner="hold", patience_s=20)
        waits = collections.Counter(int(took) for _, took, _ in calls)
        print(outcomes(calls), sorted(waits.items()))
        assert len(calls) - waits[0] <= 5, f"BROKEN: calls by the whole seconds that they took: {sorted(waits.items())}"


def test_clients_connect_at_once_although_the_backend_behind_the_detour_is_full(tmp_path):
    """So is another, which has passed the SYN on for the first balancer, and would drop it if the relay sent it."""
    with fleet_of(tmp_path) as fleet:
        fleet.hover("backend", "add", "10.128.0.1", "10.128.0.2", "--max-connections", 10)
        fleet.calls(count=90, rate=100, manner="hold")
        fleet.do("partition", "balancer:0", "from=backend:0")
        time.sleep(3)
        calls = fleet.calls(count=1000, rate=250, manner="hold", patience_s=10)
        waits = collections.Counter(int(took) for _, took, _ in calls)
        assert len(calls) - waits[0] <= 2, f"BROKEN: calls by the whole seconds that they took: {sorted(waits.items())}"
