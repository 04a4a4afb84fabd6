"""C1. A service's removal was called off while one of its gates was down. That gate then heard only a balancer that had
been cut off since, took its set, and reset the service's phones with no quorum's word."""

import select
import time

from conftest import eventually
from test_services import STABLE, fleet  # noqa: F401


def test_a_removal_that_was_called_off_resets_nobody(fleet):  # noqa: F811
    lab = fleet.lab
    fleet.add_media()
    calls = fleet.media_calls(2)
    lab.do("kill", "gate:1")
    lab.exec("operator", "hover", "service", "remove", "media", "--force", check=False)
    assert "closing" in lab.sh("operator", "hover service list")
    time.sleep(1)  # For the balancer to hear of it.
    for node in "balancer:0", STABLE:
        lab.do("partition", node, "from=control:all,balancer:1-2,backend:0,backend:2", "for_s=120")
    lab.hover("service", "add", "media")

    lab.do("start", "gate:1")
    eventually(lambda: fleet.wire.gate_metric(1, "connections") is not None, 60)
    assert select.select([call.connection for call in calls], [], [], 4)[0] == [], "BROKEN: these phones were reset"
