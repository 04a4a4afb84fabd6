"""The steps of docs/routers.md, with the real FRR and keepalived."""

import time

import hosts
import pytest
from conftest import eventually
from hosts import BALANCERS, IPV4, IPV6, NEW_FLEET, PHONES, ROUTER, Phones, manual
from networks_kit import faults

site = hosts.site
pytestmark = pytest.mark.slow


def follow(site, heading):
    site.sh(PHONES, "sysctl net.ipv4.tcp_timestamps=0")  # So each connection that moves needs a lookup.
    site.follow(*NEW_FLEET[:NEW_FLEET.index("Start the balancers")])
    for block in manual("routers")[heading]:
        site.type(block)


def busy(site):
    phones = Phones(site)
    for crowd in "talk 30", "idle 30", "churn 5":
        phones.ask(crowd)
    return phones


def test_frr_announces_a_balancer_only_while_it_is_ready(site):
    follow(site, "FRR")
    site.follow("Configure the router")
    eventually(lambda: site.next_hops() == [3, 3], 30)
    phones = busy(site)
    assert faults(site, BALANCERS[0]) == []
    for ending in "stop", "kill -s KILL":
        site.sh(BALANCERS[0], f"systemctl {ending} windhover-balancer")
        eventually(lambda: IPV4 not in site.sh(BALANCERS[0], "vtysh -c 'show bgp ipv4'"), 3)
        eventually(lambda: site.next_hops() == [2, 2])
        phones.ask("check")
        site.sh(BALANCERS[0], "systemctl start windhover-balancer")
        eventually(lambda: site.next_hops() == [3, 3])
    phones.ask("check")
    site.type("hover service add second --ipv4 192.0.2.11 --ports 1883 --pool default")
    eventually(lambda: "192.0.2.11" in site.sh(BALANCERS[0], "vtysh -c 'show bgp ipv4'"))


def test_keepalived_moves_the_service_and_no_connection_notices(site):
    def holders():
        return [host for host in BALANCERS if f"{IPV4}/" in site.sh(host, "ip address show dev eth0")]

    site.sh(ROUTER, f"ip route add {IPV4} dev n10.0.1; ip route add {IPV6} dev n10.0.1")
    follow(site, "keepalived")
    eventually(lambda: len(holders()) == 1)
    time.sleep(2)  # For IPv6's check for duplicates.
    phones = busy(site)
    assert [fault for host in BALANCERS for fault in faults(site, host)] == []
    for harm, cure in (("systemctl stop windhover-balancer", "systemctl start windhover-balancer"),
                       ("systemctl kill -s KILL windhover-balancer", "systemctl start windhover-balancer"),
                       # It is at fault, and leaves to peers that get no packets.
                       ("ip route add blackhole 10.1.0.0/24; ip route add blackhole 10.0.1.0/30",
                        "ip route del 10.1.0.0/24; ip route del 10.0.1.0/30")):
        [holder] = holders()
        site.sh(holder, harm)
        eventually(lambda: len(found := holders()) == 1 and found != [holder])
        phones.ask("check")
        site.sh(holder, cure)
        eventually(lambda: site.sh(holder, f"curl -s http://{holder}:6083/ready", check=False) == "ready\n")
