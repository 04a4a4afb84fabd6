"""I2, L7, A15 ("unless the host's route to that gate leaves by another device"). Each balancer has its address on the
fleet's private link, and gets phones' packets on a public one, which `--interface` names. XDP sends the tunnel back out
of the public link, where the fleet's network is not routed. Polls take the private link, so all reads well, and no
phone connects. In the control `--interface` is left out."""

import hosts
from conftest import eventually
from hosts import BALANCERS, IPV4, NEW_FLEET, ROUTER
from networks_kit import TRIGGER, await_backends, calls, faults, route_statically

site = hosts.site
PUBLIC = {host: f"172.16.0.{number}" for number, host in enumerate(BALANCERS, 1)}


@TRIGGER
def test_balancers_with_a_public_and_a_private_link_serve_phones(site, trigger):
    site.follow(*NEW_FLEET[:2])
    site.sh(ROUTER, """ip link add public up type bridge; ip address add 172.16.0.254/24 dev public
        nft 'table ip edge { chain it { type filter hook forward priority 0; iif public ip daddr 10.0.0.0/8 drop; }; }'
        """)
    for host, address in PUBLIC.items():
        site.sh(ROUTER, f"""ip link add {address} up master public type veth peer eth1 netns $(cat /mnt/{host}/process)
            ethtool -K {address} tx off gro on""")
        site.sh(host, f"""ip link set eth1 up; ethtool -K eth1 tx off; ip address add {address}/24 dev eth1
            sysctl net.ipv4.conf.all.rp_filter=2
            echo BALANCER_OPTIONS={'--interface eth1' if trigger else ''} >> /etc/windhover/node.env""")
    site.follow(*NEW_FLEET[2:-1])
    route_statically(site, PUBLIC.values())
    eventually(lambda: site.next_hops()[0] == 3 and not faults(site, BALANCERS[0]))
    await_backends(site)
    found = calls(site, 30, IPV4)
    assert found == {"works": 30}, f"BROKEN: 30 phones met {found}, and status says\n{site.type('hover status')}"
