"""C3. A backend ignores routes whose link is down, as hosts with two uplinks often do. `hover0` has a carrier only
while the gate's process runs. So when that dies, IPv6 replies have no route, and their connections wait until it is
back. In the control the setting is off."""

import time

from gate_kit import TRIGGER, fates, fleet  # noqa: F401


@TRIGGER
def test_a_host_that_ignores_dead_links_carries_connections_without_the_gates_process(fleet, trigger):  # noqa: F811
    site = fleet()
    for family in "ipv4", "ipv6":
        site.sh(f"sysctl net.{family}.conf.all.ignore_routes_with_linkdown={int(trigger)}")
    site.restart("gate", 0)
    # Those without timestamps could need a lookup.
    calls = site.calls(5) + site.calls(5, ipv6=True)
    with site.down("gate", 0):
        time.sleep(2)  # Linux may take a second to act on a carrier.
        seen = fates(calls)
    assert seen == {"works": len(calls)}, f"BROKEN: while the gate's process was down, connections met {seen}"
