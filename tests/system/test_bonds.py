"""Bonds, and VLANs on them."""

import pytest

from conftest import eventually
from hosts import ROUTER, Phones, ipv6_of
from networks_kit import BACKEND, BALANCER, needs_device, small_site  # noqa: F401

pytestmark = needs_device("bond")


def bond(site, host, tagged):
    """Replaces the host's link by two in an LACP bond, and perhaps a VLAN on that."""
    subnet = host.rsplit(".", 1)[0]
    site.sh(host, "ip link del eth0")
    for link in 0, 1:
        site.sh(ROUTER, f"ip link add {host}-{link} type veth peer bond0-{link} netns $(cat /mnt/{host}/process)")
    for end, name in (ROUTER, host), (host, "bond0"):
        site.sh(end, f"""ip link add {name} type bond mode 802.3ad miimon 100 lacp_rate fast xmit_hash_policy layer3+4
            for link in {name}-0 {name}-1; do ip link set $link master {name}; ethtool -K $link tx off gro on; done
            ip link set {name} up; {f'ip link add link {name} {name}.7 up type vlan id 7' if tagged else ''}""")
    suffix = ".7" if tagged else ""
    site.sh(ROUTER, f"ip link set {host}{suffix} master n{subnet}")
    site.sh(host, f"""ip address add {host}/24 dev bond0{suffix}; ip route add default via {subnet}.254
        ip address add {ipv6_of(host)}/64 dev bond0{suffix} nodad
        ip route add default via {ipv6_of(subnet + '.254')}""")


@pytest.mark.parametrize("tagged", [False, True], ids=["bond", "vlan-on-bond"])
def test_bonded_hosts_lose_a_link(small_site, tagged):  # noqa: F811
    site = small_site
    for host in BALANCER, BACKEND:
        bond(site, host, tagged)
    site.start()
    eventually(lambda: site.next_hops() == [1, 1], 60)
    assert "forwarding in XDP on bond0" in site.log(BALANCER)
    phones = Phones(site)
    phones.ask("idle 10")
    site.sh(ROUTER, f"ip link set {BALANCER}-0 down; ip link set {BACKEND}-0 down")
    print(phones.ask("check"))
    phones.ask("idle 4")
    site.sh(BACKEND, r"kill -KILL $(ss -Hulnp sport = 6081 | sed -E 's/.*pid=([0-9]+).*/\1/')")
    print(phones.ask("check"))
