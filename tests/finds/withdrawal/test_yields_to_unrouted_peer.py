"""B5, B13, C1, L8. A balancer leaves its phones to a peer that is ready and does better, though no router sends
anything to that peer. The routers are left with no balancer, and a fault that touched one backend, or a port that
nobody uses, stops the whole service for as long as it lasts."""

import time

import hosts
from balancer_kit import TRIGGER, Ipv4Phones, fates, own_fleet  # noqa: F401
from conftest import eventually
from hosts import BALANCERS, NEW_FLEET, OPERATOR
site = hosts.site


@TRIGGER
def test_the_only_balancer_that_the_router_reaches_stays(fleet, trigger):
    """In the control the other two cannot tell a controller that they are ready."""
    calls = [call for call in fleet.calls(60) if call.backend != "backend:0"]
    others = "router,balancer:0" + ("" if trigger else ",control:0-2")
    fleet.lab.do("partition", "balancer:1-2", f"from={others}", "for_s=120")
    fleet.lab.do("partition", "balancer:0", "from=backend:0", "for_s=120")
    time.sleep(7)
    seen = fates(calls, 12)
    assert seen == {"answered": len(calls)}, (f"BROKEN: the connections of the backends that it reaches are {seen}, "
                                              f"and {len(fleet.lab.ecmp())} balancers are in ECMP")


@TRIGGER
def test_a_balancer_that_is_out_of_bgp_takes_no_other_out(site, trigger):
    """The firewalls lack a new port. The operator takes one balancer out of BGP, and in the trigger mends its rules."""
    site.follow(*NEW_FLEET)
    eventually(lambda: site.next_hops() == [3, 3])
    phones = Ipv4Phones(site)
    assert phones.failures("idle 30") == []
    for host in BALANCERS:
        site.sh(host, "nft 'table inet wall { chain out { type filter hook forward priority 0; policy drop; "
                      "tcp dport 1883 accept; }; }'")
    site.sh(OPERATOR, "hover settings --add-port 8443")
    time.sleep(3)
    site.sh(BALANCERS[0], "birdc 'disable \"bgp*\"'")
    eventually(lambda: site.next_hops() == [2, 2])
    if trigger:
        site.sh(BALANCERS[0], "nft add rule inet wall out tcp dport 8443 accept")
    time.sleep(3)
    failures = phones.failures("check")
    assert not failures, (f"BROKEN: {len(failures)} of 30 phones on the old port had no answer for 20 s, and the "
                          f"router has {site.next_hops()[0]} balancers")
