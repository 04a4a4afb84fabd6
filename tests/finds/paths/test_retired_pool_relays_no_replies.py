"""N3, N27. A service has moved to another pool, and its old backend keeps its connections. That backend's gate is
restarted, as for an upgrade. If its way to the router then fails, it relays nothing and every phone hangs: a gate
probes from an address at which it takes new connections, and the new process has never had one."""

import time

from conftest import eventually
from calls_kit import TRIGGER, fleet, put_in_pool, unanswered  # noqa: F401


@TRIGGER
def test_a_backend_that_a_service_has_left_still_relays_its_replies(fleet, trigger):  # noqa: F811
    lab = fleet.lab
    put_in_pool(fleet, "next", 1, 2)
    time.sleep(1)
    phones = fleet.dial(fleet.mixed_phones(10))
    if trigger:
        lab.hover("service", "split", "default", "next=100")
    else:
        lab.hover("service", "split", "default", "next=100", "default=0")
    time.sleep(2)
    lab.do("stop", "gate:0")
    lab.do("start", "gate:0")
    eventually(lambda: fleet.gate_metric(0, "connections") == len(phones))
    assert unanswered(phones, 5) == 0
    lab.do("partition", "backend:0", "from=router", "for_s=60")
    left = unanswered(phones, 25)
    probes = fleet.gate_metric(0, "reply_probes_total")
    assert left == 0, f"BROKEN: {left} of {len(phones)} phones got no answer in 25 s; the gate sent {probes} probes"
