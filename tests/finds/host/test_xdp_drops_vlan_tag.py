"""I2, L9. A balancer has its address on the untagged link, and meets the router on a tagged VLAN of the same card. The
card takes tags off, as cards do by default and as a veth does. XDP takes those frames for untagged ones, and sends its
BFD answers and the tunnel back with no tag, to an address that the router has only on the VLAN. In the control the
tags stay in the frames, and XDP passes them to the threads."""

import time

from hosts import IPV4, IPV6, ROUTER, ipv6_of
from networks_kit import BALANCER, TRIGGER, calls, needs_device, small_site  # noqa: F401

NEAR, FAR = "172.16.0.1", "172.16.0.254"


@needs_device("vlan id 7")
@TRIGGER
def test_a_balancer_serves_phones_that_come_on_a_tagged_vlan(small_site, trigger):  # noqa: F811
    site = small_site
    for host, card, address, mac in (BALANCER, "eth0", NEAR, ""), (ROUTER, BALANCER, FAR, "address 02:00:00:00:07:fe"):
        site.sh(host, f"""ethtool -K {card} txvlan {'on' if trigger else 'off'}
            ip link add link {card} name public up {mac} type vlan id 7
            ip address add {address}/24 dev public; ip address add {ipv6_of(address)}/64 dev public nodad""")
    site.start(next_hop=NEAR)
    time.sleep(10)
    found = [calls(site, 5, address) for address in (IPV4, IPV6)]
    assert found == [{"works": 5}] * 2, (f"BROKEN: 5 phones by IPv4 and 5 by IPv6 met {found}, and the router has "
                                         f"{site.next_hops()} routes")
