"""L5. For 10 s nothing reaches a balancer, while what it sends still arrives. It withdraws, and the router hears that
but cannot acknowledge it. The template `windhover_tracking_router` never gives up a session, so the next announcement
waited behind TCP's backoff, for up to as long again as the cut. In the control the cut spares BGP."""

import time

import pytest

import hosts
from conftest import eventually
from hosts import NEW_FLEET, ROUTER
from networks_kit import BALANCER, TRIGGER, await_backends

site = hosts.site

# Neighbours are still found, so that their timers add nothing.
CUT = """nft 'table netdev cut { chain out { type filter hook egress device "%s" priority 0; policy drop;
    ether type arp accept; meta l4proto ipv6-icmp accept; %s }; }'"""


@pytest.mark.alone
@TRIGGER
def test_routes_return_soon_after_a_cut(site, trigger):
    site.follow(*NEW_FLEET[:-1])
    await_backends(site)
    eventually(lambda: site.next_hops() == [3, 3])
    site.sh(ROUTER, CUT % (BALANCER, "" if trigger else "tcp sport 179 accept; tcp dport 179 accept;"))
    time.sleep(10)
    assert site.next_hops() == [2, 2]
    site.sh(ROUTER, "nft delete table netdev cut")
    healed_at = time.monotonic()
    eventually(lambda: site.next_hops() == [3, 3], 60)
    late_s = time.monotonic() - healed_at
    assert late_s < 2, f"BROKEN: the routes returned {late_s:.1f} s after the path"
