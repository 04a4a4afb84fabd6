"""B3, B5, L8, A14. Two balancers' BFD with the router is blocked, so it sends them nothing, and they read as not ready.
Trigger: they are restarted. Their BGP sessions now pass for traffic, so they read as ready. The third leaves its phones
to them for the sake of a port that nobody uses, and the router is left with no balancer."""

import time

import hosts
from balancer_kit import TRIGGER, Ipv4Phones
from conftest import eventually
from hosts import BALANCERS, NEW_FLEET, OPERATOR, ROUTER

site = hosts.site
FIRST, *OTHERS = BALANCERS


@TRIGGER
def test_a_balancer_does_not_yield_to_those_that_the_router_has_dropped(site, trigger):
    site.follow(*NEW_FLEET)
    eventually(lambda: site.next_hops() == [3, 3])
    phones = Ipv4Phones(site)
    assert phones.failures("idle 30") == []
    site.sh(ROUTER, "nft 'table inet wall { chain in { type filter hook input priority 0; "
                    f"ip saddr {FIRST} accept; ip6 saddr {hosts.ipv6_of(FIRST)} accept; udp dport 3784 drop; }}; }}'")
    eventually(lambda: site.next_hops() == [1, 1])
    time.sleep(3)
    for host in OTHERS if trigger else ():
        site.sh(host, "systemctl restart windhover-balancer")
    site.sh(FIRST, "nft 'table inet wall { chain out { type filter hook forward priority 0; policy drop; "
                   "tcp dport 1883 accept; }; }'")
    site.sh(OPERATOR, "hover settings --add-port 8443")
    time.sleep(9)
    failures = phones.failures("check")
    ready = [one["ready"] for one in site.hover("status")["balancers"]]
    assert not failures, (f"BROKEN: {len(failures)} of 30 phones on the old port had no answer for 20 s. The router "
                          f"has {site.next_hops()[0]} balancers, and READY reads {ready}")


def test_balancers_that_never_had_bfd_do_not_read_as_ready(site):
    site.follow(*NEW_FLEET)
    eventually(lambda: site.next_hops() == [3, 3])
    site.sh(ROUTER, "nft 'table inet wall { chain in { type filter hook input priority 0; udp dport 3784 drop; }; "
                    "chain out { type filter hook output priority 0; udp dport 3784 drop; }; }'")
    eventually(lambda: site.next_hops() == [0, 0])
    for verb in ("stop", "start"):
        for host in BALANCERS:
            site.sh(host, f"systemctl {verb} windhover-balancer")
    time.sleep(6)
    ready = [one["ready"] for one in site.hover("status")["balancers"]]
    assert not any(ready), f"BROKEN: the router has {site.next_hops()[0]} balancers, and READY reads {ready}"
