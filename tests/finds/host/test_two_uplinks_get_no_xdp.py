"""I2. Balancers have their addresses on `lo`, behind two uplinks. XDP is tried on `lo` alone, so the threads carry
everything. `--interface` takes only one device, and then most packets still go by the threads while status says `xdp`.
The manual allows this, so it is a gap and no broken promise. In the control each balancer has one link."""

import hosts
from conftest import eventually
from hosts import BALANCERS, IPV4, NEW_FLEET, ROUTER
from networks_kit import BALANCER, TRIGGER, await_backends, calls, route_statically, route_to_host
from test_deploy import device_counts, metric

site = hosts.site


@TRIGGER
def test_balancers_with_two_uplinks_forward_in_xdp(site, trigger):
    hops = [address for host in BALANCERS for address in route_to_host(site, host)] if trigger else BALANCERS
    for host in BALANCERS:
        site.sh(host, "sysctl net.ipv4.conf.all.rp_filter=2")
    site.follow(*NEW_FLEET[:-1])
    route_statically(site, hops)
    eventually(lambda: site.next_hops()[0] == len(hops))
    await_backends(site)
    before = sum(device_counts(site, host)["packets"] for host in BALANCERS)
    assert calls(site, 200, IPV4) == {"works": 200}
    by_threads = sum(device_counts(site, host)["packets"] for host in BALANCERS) - before
    forwarded = sum(metric(site, host, "hover_balancer_forwarded_packets_total") for host in BALANCERS)
    assert by_threads < forwarded / 2, f"BROKEN: {forwarded:.0f} packets were forwarded, and threads read {by_threads}"


def test_an_uplink_keeps_xdp_when_its_cable_is_pulled_and_put_back(site):
    hops = [address for host in BALANCERS for address in route_to_host(site, host)]
    for host in BALANCERS:
        site.sh(host, "sysctl net.ipv4.conf.all.rp_filter=2")
    site.sh(ROUTER, "sysctl net.ipv4.conf.all.ignore_routes_with_linkdown=1")
    site.follow(*NEW_FLEET[:-1])
    route_statically(site, hops)
    await_backends(site)
    for state, lost in ("up", 0), ("down", 1), ("up", 0):
        site.sh(ROUTER, f"ip link set {BALANCER}-0 {state}")
        eventually(lambda: site.next_hops()[0] == len(hops) - lost)
    assert calls(site, 60, IPV4) == {"works": 60}
    assert "loses all" not in site.sh(BALANCER, "sleep 0.5; cat /run/windhover-balancer.log")
