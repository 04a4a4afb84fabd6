"""Balancers behind real BIRD, as docs/deploy.md sets them up, while links are cut and their hosts are meddled with."""

import json
import time

import pytest

import hosts
from conftest import eventually
from hosts import BALANCERS, HERE, IPV4, IPV6, NEW_FLEET, ROUTER, Phones, ipv6_of

site = hosts.site
FIRST, SECOND, THIRD = BALANCERS


def expect_routes(site, count):
    eventually(lambda: site.next_hops() == [count, count])


def serve(site):
    """The first balancer forwards in its threads, and the others in XDP."""
    site.follow(*NEW_FLEET[:2])
    site.sh(FIRST, "echo BALANCER_OPTIONS=--interface none >> /etc/windhover/node.env")
    site.follow(*NEW_FLEET[2:])
    expect_routes(site, 3)
    phones = Phones(site)
    phones.ask("talk 30")
    phones.ask("check")
    return phones


def cut(site, balancers, seconds, watch_s):
    return json.loads(site.sh(ROUTER, f"python3 {HERE}/cut_links.py {seconds} {watch_s} {' '.join(balancers)}"))


@pytest.mark.alone
@pytest.mark.needs_network_lock
def test_routes_return_within_a_second_of_the_path(site):
    phones = serve(site)
    cuts = [cut(site, BALANCERS, 0.45, 4.55) for _ in range(6)]
    assert phones.ask("check")["longest_wait_s"] < 2, cuts
    assert [each["fewest_routes"] for each in cuts] == [0] * 6
    cuts.append(cut(site, [FIRST, SECOND], 10, 2))  # Longer than a BGP session with keepalives would last.
    assert max(each["late_s"] for each in cuts) < 1, cuts
    phones.ask("check")

    # The router does not see this session end.
    site.sh(ROUTER, f"bridge link set dev {THIRD} state disabled")
    site.sh(THIRD, "systemctl kill -s KILL bird; ss -K -t 'sport = 179 or dport = 179'; systemctl restart bird")
    expect_routes(site, 2)
    site.sh(ROUTER, f"bridge link set dev {THIRD} state forwarding")
    eventually(lambda: "FAULT" not in site.sh(THIRD, "hover doctor", check=False))
    expect_routes(site, 3)


def ways(hops):
    return " ".join(f"via {hop} bfd" for hop in hops)


def test_a_router_with_static_routes_needs_no_bird_on_the_balancers(site):
    phones = serve(site)
    site.sh(ROUTER, f"""sed -i '/^protocol bgp/d' /etc/bird/bird.conf
        echo 'protocol static {{ ipv4; route {IPV4}/32 {ways(BALANCERS)}; }}
              protocol static {{ ipv6; route {IPV6}/128 {ways(map(ipv6_of, BALANCERS))}; }}' >> /etc/bird/bird.conf
        birdc configure""")
    for host in BALANCERS:
        site.sh(host, "systemctl stop bird")
        eventually(lambda: "follow the balancer by BFD" in site.sh(host, "hover doctor", check=False))
    expect_routes(site, 3)
    for left, host in (2, FIRST), (1, SECOND):
        site.sh(host, "systemctl kill -s KILL windhover-balancer")
        expect_routes(site, left)
    phones.ask("check")


def test_a_bird_that_holds_the_routers_bfd_itself_keeps_it(site):
    """As the configuration of release 0.3 does, on both sides."""
    site.follow(*NEW_FLEET[:-1])
    site.sh(ROUTER, "sed -i 's/gateway rec.*live.;//; s/ bfd;/;/g; s/local as 65000;/& bfd on;/' /etc/bird/bird.conf\n"
                    "systemctl restart bird")
    for host in BALANCERS:
        site.sh(host, """sed -i 's/strict bind yes;/interface "eth0" { interval 100 ms; multiplier 3; };/' \
                /usr/share/windhover/bird.conf
            sed -i 's/_tracking_router {/_router { bfd on;/' /etc/bird/bird.conf; systemctl restart bird""")
    for host in BALANCERS:
        eventually(lambda: " Up " in site.sh(host, f"birdc show bfd sessions | grep {ROUTER}", check=False))
        eventually(lambda: "FAULT" not in site.sh(host, "hover doctor", check=False))
    expect_routes(site, 3)
    site.sh(ROUTER, f"ip link set {FIRST} nomaster")
    expect_routes(site, 2)


def test_a_balancer_mends_what_it_set_up(site):
    phones = serve(site)
    for harm in ("ip link set hover-in down; ip link set hover-in up", "ip link set hover-in down",
                 "ip link del hover-in", f"ip route del {IPV4}", f"ip route del {IPV6}", "ip link set hover-bfd down",
                 "ip link del hover-bfd", "ip address flush hover-bfd"):
        site.sh(FIRST, harm)
        eventually(lambda: site.sh(FIRST, f"for to in {IPV4} {IPV6} 169.254.60.81; do ip route get $to; done",
                                   check=False).count("dev hover-") == 3)
        eventually(lambda: "FAULT" not in site.sh(FIRST, "hover doctor", check=False))
        expect_routes(site, 3)
        phones.ask("check")

    site.sh(SECOND, "ip link set eth0 xdp off")
    eventually(lambda: "prog/xdp" in site.sh(SECOND, "ip link show eth0"))
    site.sh(SECOND, "ip link del eth0")
    expect_routes(site, 2)
    site.plug_in(SECOND)
    site.sh(ROUTER, "ip neighbour flush all")
    eventually(lambda: "prog/xdp" in site.sh(SECOND, "ip link show eth0"))
    expect_routes(site, 3)
    phones.ask("check")


FIREWALL = "nft 'add table {0} wall; add chain {0} wall out {{ type filter hook forward priority 0; policy drop; }}'"


def test_a_balancer_withdraws_from_what_it_cannot_mend_and_says_why(site):
    phones = serve(site)
    for host, harm, reason, repair in (
            (FIRST, FIREWALL.format("ip"), f"a firewall drops what is forwarded to {IPV4}", "nft flush ruleset"),
            (SECOND, FIREWALL.format("ip6"), f"a firewall drops what is forwarded to {IPV6}",
             "nft add rule ip6 wall out oifname hover-in accept"),
            (THIRD, "sysctl net.ipv4.conf.all.forwarding=0", "IP forwarding is off",
             "sysctl -p /etc/sysctl.d/windhover.conf"),
            (FIRST, f"ip rule add to {IPV4} blackhole", "is routed elsewhere", f"ip rule del to {IPV4}")):
        site.sh(host, harm)
        expect_routes(site, 2)
        assert reason in site.sh(host, "hover doctor", check=False)
        assert reason in site.sh(host, "cat /run/windhover-balancer.log")
        phones.ask("check")
        site.sh(host, repair)
        expect_routes(site, 3)


def test_a_virtual_link_that_xdp_cannot_send_on_is_left_to_the_threads(site):
    phones = serve(site)
    site.sh(ROUTER, f"ethtool -K {SECOND} gro off")
    eventually(lambda: "the link loses all that XDP sends" in site.sh(SECOND, "cat /run/windhover-balancer.log"))
    assert "prog/xdp" not in site.sh(SECOND, "ip link show eth0")
    expect_routes(site, 3)
    phones.ask("check")


def test_a_virtual_link_that_loses_everything_for_a_moment_keeps_xdp(site):
    """So does one whose far end is short of CPU in a flood."""
    phones = serve(site)
    site.sh(ROUTER, f"ethtool -K {SECOND} gro off; sleep 1; ethtool -K {SECOND} gro on")
    time.sleep(1)
    assert "prog/xdp" in site.sh(SECOND, "ip link show eth0")
    expect_routes(site, 3)
    phones.ask("check")


def test_full_size_packets_cross_a_narrow_link_inside_the_fleet(site):
    phones = serve(site)
    site.sh(ROUTER, "ip link set n10.1.0 mtu 1400")
    phones.ask("talk 12")
    phones.ask("check")
