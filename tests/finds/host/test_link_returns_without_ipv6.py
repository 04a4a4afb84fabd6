"""L5, I2, A15. The balancers' links are set down and up, and get their addresses again, as by `ifdown` and `ifup`.
Linux first checks a new IPv6 address for duplicates, which takes a second or two. BGP is up sooner, and BIRD chooses
its IPv6 next hop only then. So unless BIRD is given one, the service's IPv6 address is never announced again. In the
control that check is off, as it is on the hosts of the other tests."""

import contextlib

import hosts
from conftest import eventually
from hosts import BALANCERS, IPV6, NEW_FLEET, ROUTER, ipv6_of
from networks_kit import BALANCER, TRIGGER, await_backends, calls, faults

site = hosts.site


def restart_links(site, checks_addresses):
    eventually(lambda: site.next_hops() == [3, 3])
    for host in BALANCERS:
        # The check lasts 8 s, so that BGP is sure to be up before it ends.
        site.sh(host, f"""sysctl net.ipv6.conf.eth0.accept_dad={int(checks_addresses)}
            sysctl net.ipv6.conf.eth0.dad_transmits=8; ip link set eth0 down""")
    eventually(lambda: site.next_hops() == [0, 0])
    for host in BALANCERS:
        site.sh(host, f"""ip link set eth0 up; ip address add {ipv6_of(host)}/64 dev eth0
            ip route add default via {ROUTER}; ip route add default via {ipv6_of(ROUTER)}""")
    eventually(lambda: site.next_hops()[0] == 3)
    eventually(lambda: not any(site.sh(host, "ip -6 address show tentative") for host in BALANCERS))


@TRIGGER
def test_both_families_are_announced_after_a_link_returns(site, trigger):
    site.follow(*NEW_FLEET[:-1])
    await_backends(site)
    restart_links(site, trigger)
    with contextlib.suppress(AssertionError):
        eventually(lambda: site.next_hops() == [3, 3], 8)
    hops = site.next_hops()
    assert hops == [3, 3], (
        f"BROKEN: the router has {hops} next hops, 10 IPv6 phones met {calls(site, 10, IPV6, patience_s=2)}, and "
        f"doctor finds {[faults(site, host) for host in BALANCERS]}")


def test_doctor_finds_a_session_without_a_next_hop_and_its_advice_works(site):
    site.follow(*NEW_FLEET[:-1])
    await_backends(site)
    site.sh(BALANCER, """cp /etc/bird/bird.conf /run/given.conf
        sed -i 's/ipv6 { next hop address [^}]*};//' /etc/bird/bird.conf; systemctl restart bird""")
    restart_links(site, True)
    eventually(lambda: site.next_hops() == [3, 2])
    [fault] = faults(site, BALANCER)
    assert "next hop address" in fault
    site.sh(BALANCER, "cp /run/given.conf /etc/bird/bird.conf; " + fault.split("run: ")[1])
    eventually(lambda: site.next_hops() == [3, 3] and not faults(site, BALANCER))
