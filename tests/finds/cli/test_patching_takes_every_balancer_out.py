"""B3, A14, operations.md: "Patch balancers one at a time, waiting for `READY yes` in `hover status`".
Trigger: BIRD does not come back after the patch. Each balancer reads ready though no router sends to it, so the routine
goes on until none is left. In the control BIRD comes back.
"""

import time

import hosts
from conftest import eventually
from hosts import BALANCERS, IPV4, IPV6, NEW_FLEET
from operator_kit import CASES, MqttPhones, within

site = hosts.site


@CASES
def test_the_routine_stops_at_a_balancer_that_no_router_sends_to(site, trigger):
    site.follow(*NEW_FLEET)
    eventually(lambda: site.next_hops() == [3, 3])
    phones = MqttPhones(site, IPV4, IPV6)
    assert phones.failures("idle 20") == []

    for index, host in enumerate(BALANCERS):
        site.sh(host, "systemctl stop windhover-balancer; systemctl stop bird")
        time.sleep(1)
        site.sh(host, "systemctl start windhover-balancer" + ("" if trigger else "; systemctl start bird"))
        if not within(10, lambda: site.hover("status")["balancers"][index]["ready"]):
            break
    failures = phones.failures("check")
    assert not failures, (f"BROKEN: {len(failures)} of 20 phones got no answer. The router has {site.next_hops()} next "
                          f"hops, and status says {[one['ready'] for one in site.hover('status')['balancers']]}")
