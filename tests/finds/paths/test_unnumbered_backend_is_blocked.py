"""I2, I6, A15. Backends have their addresses on `lo`, and two uplinks with no IPv4 address. On such a link Linux's
loose reverse-path filter acts as the strict one, and the gate's own unit switches that filter on at each start. The way
back leads into `hover0`, so the kernel drops every IPv4 phone's packet. In the control the uplinks are numbered."""

import hosts
from conftest import eventually
from hosts import BACKENDS, IPV4, IPV6, NEW_FLEET
from networks_kit import BACKEND, TRIGGER, await_backends, calls, faults, route_to_host

site = hosts.site


@TRIGGER
def test_backends_behind_unnumbered_links_serve_ipv4(site, trigger):
    for host in BACKENDS:
        route_to_host(site, host, numbered=not trigger)
    site.follow(*NEW_FLEET[:-1])
    eventually(lambda: site.next_hops() == [3, 3])
    await_backends(site)
    assert calls(site, 20, IPV6) == {"works": 20}
    found = calls(site, 20, IPV4)
    assert found == {"works": 20}, f"BROKEN: 20 IPv4 phones met {found}, and doctor finds {faults(site, BACKEND)}"
