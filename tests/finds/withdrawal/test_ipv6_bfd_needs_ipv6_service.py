"""L9, L4. The service has only IPv4, and the router reaches the balancers by IPv6 next hops, as in a fabric with
unnumbered links. So its BFD is IPv6. XDP answers that, but the threads listen for it only if the service has an IPv6
address, and no balancer without XDP is ever routed to. In the control the balancers have XDP."""

import hosts
from conftest import eventually
from hosts import BALANCERS, IPV4, NEW_FLEET, ipv6_of, manual
from networks_kit import BALANCER, TRIGGER, await_backends, calls, faults, route_statically

site = hosts.site


@TRIGGER
def test_an_ipv4_service_is_routed_by_ipv6_next_hops(site, trigger):
    site.follow("Install")
    for block in manual()["Configure"]:
        site.type(block.replace("--ipv6 $IPV6", ""))
    for host in BALANCERS if trigger else []:
        site.sh(host, "echo BALANCER_OPTIONS=--interface none >> /etc/windhover/node.env")
    site.follow(*NEW_FLEET[2:-1])
    await_backends(site)
    route_statically(site, map(ipv6_of, BALANCERS))
    eventually(lambda: site.next_hops()[0] == 3)
    found = calls(site, 20, IPV4)
    assert found == {"works": 20}, (f"BROKEN: the router has {site.next_hops()[0]} of 3 balancers, 20 phones met "
                                    f"{found}, and doctor finds {faults(site, BALANCER)}")
