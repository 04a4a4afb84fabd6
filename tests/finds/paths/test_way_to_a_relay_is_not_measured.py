"""N1. A balancer is cut off from a backend, and sends its packets through a peer. A quarter of the paths to that peer
are dead, and nothing measures those. In the control all are sound."""

import time

from known import known_issue
from pools_kit import TRIGGER, fleet_of


@known_issue("Paths", at="BROKEN")
@TRIGGER
def test_a_detour_avoids_the_dead_paths_to_its_relay(tmp_path, trigger):
    with fleet_of(tmp_path, balancers=2, backends=2) as fleet:
        fleet.do("partition", "balancer:0", "from=backend:0")
        fleet.do("partition", "balancer:1", "from=backend:1")  # So that neither withdraws for the other.
        if trigger:
            fleet.do("lose", "balancer:1", "from=balancer:0", "by_path=true", "share=0.25")
        time.sleep(8)
        late = sum(seconds > 0.9 for _, seconds, _ in fleet.calls(count=600, patience_s=5))
        assert late <= 5, f"BROKEN: {late} of 600 clients were late or unanswered"
