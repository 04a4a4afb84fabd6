"""P9, C1, H4, A14. Trigger: `hover settings --mtu 9000` on a network of 1,500. It needs no force, and every gate takes
it though its own device is narrower. New phones connect and hang at their first large message, and status shows no
fault. The control sets 1,400.
"""

import time

import hosts
from conftest import eventually
from hosts import IPV4, IPV6, NEW_FLEET, OPERATOR
from operator_kit import CASES, MqttPhones

site = hosts.site


@CASES
def test_an_mtu_that_the_hosts_cannot_carry_hangs_no_phone(site, trigger):
    site.follow(*NEW_FLEET)
    eventually(lambda: site.next_hops() == [3, 3])
    site.sh(OPERATOR, f"hover settings --mtu {9000 if trigger else 1400}", check=False)
    time.sleep(3)

    failures = MqttPhones(site, IPV4, IPV6).failures("idle 6")
    assert not failures, f"BROKEN: {failures}, with {site.hover('status')['totals']}"
