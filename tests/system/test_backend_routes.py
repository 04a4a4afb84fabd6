"""Replies follow a backend's own routes, in docs/deploy.md's fleet."""

import hosts
from conftest import eventually
from hosts import BACKENDS, NEW_FLEET, PHONES, ROUTER, Phones, ipv6_of

site = hosts.site


def test_replies_take_a_second_link_that_is_the_only_way_to_some_phones(site):
    site.follow(*NEW_FLEET)
    eventually(lambda: site.next_hops() == [3, 3])
    phones = Phones(site)
    phones.ask("talk 20")
    phones.ask("idle 20")

    for number, backend in enumerate(BACKENDS):
        near, far = f"10.2.{number}.1", f"10.2.{number}.2"
        site.sh(PHONES, f"""ip link add side{number} up type veth peer eth1 netns $(cat /mnt/{backend}/process)
            ip address add {far}/24 dev side{number}; ip address add {ipv6_of(far)}/64 dev side{number} nodad
            sysctl net.ipv4.conf.all.rp_filter=2""")
        site.sh(backend, f"""ip link set eth1 up; ethtool -K eth1 tx off
            ip address add {near}/24 dev eth1; ip address add {ipv6_of(near)}/64 dev eth1 nodad
            ip route add {PHONES} via {far}; ip route add {ipv6_of(PHONES)} via {ipv6_of(far)}""")
    site.sh(ROUTER, f"ip route add blackhole {PHONES}; ip route add blackhole {ipv6_of(PHONES)}")
    phones.ask("talk 20")
    phones.ask("check")
