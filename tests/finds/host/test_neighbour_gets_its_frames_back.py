"""I2. A client on a balancer's subnet routes the service straight to it. XDP returns each frame to its sender, which is
no router, so no call connects. In the control the client goes by the router."""

import hosts
from conftest import eventually
from hosts import IPV4, IPV6, NEW_FLEET, ipv6_of
from networks_kit import BALANCER, TRIGGER, add_host, calls

site = hosts.site
CLIENT = "10.0.1.50"


@TRIGGER
def test_a_client_on_the_balancers_subnet_is_served(site, trigger):
    site.follow(*NEW_FLEET)
    eventually(lambda: site.next_hops() == [3, 3])
    add_host(site, CLIENT)
    if trigger:
        site.sh(CLIENT, f"ip route add {IPV4} via {BALANCER}; ip route add {IPV6} via {ipv6_of(BALANCER)}")
    found = calls(site, 10, IPV4, IPV6, host=CLIENT)
    assert found == {"works": 20}, f"BROKEN: 20 calls met {found}"
