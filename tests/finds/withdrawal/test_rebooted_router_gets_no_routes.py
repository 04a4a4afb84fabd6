"""L5, I2. The manual's router loses its power and boots again. The template `windhover_tracking_router` had no hold
time, so each balancer's BIRD sent nothing, kept its dead session for good, and refused the router's new one. The
router never learnt the service's routes again, and `hover doctor` passed. In the control the router is away for as
long, but keeps its sessions."""

import contextlib
import time

import hosts
from conftest import eventually
from hosts import BALANCERS, IPV4, NEW_FLEET, ROUTER
from networks_kit import TRIGGER, await_backends, calls, faults

site = hosts.site

# The balancers' switch keeps its power, so they still hear each other.
POWER_OFF = """nft 'table inet off {
    chain in { type filter hook input priority 0; iif != lo drop; }
    chain out { type filter hook output priority 0; oif != lo drop; }
    chain through { type filter hook forward priority 0; iifname != "n10.0.1" drop; oifname != "n10.0.1" drop; }
}'"""
FORGET = """systemctl stop bird
    ss --kill --tcp state all '( sport = 179 or dport = 179 )'"""


@TRIGGER
def test_a_router_that_has_rebooted_learns_the_routes_again(site, trigger):
    site.follow(*NEW_FLEET[:-1])
    await_backends(site)
    eventually(lambda: site.next_hops() == [3, 3])
    time.sleep(2)
    site.sh(ROUTER, POWER_OFF)
    if trigger:
        site.sh(ROUTER, FORGET)
        assert not site.sh(ROUTER, "ss -Htn state connected '( sport = 179 or dport = 179 )'")
    time.sleep(5)
    site.sh(ROUTER, "nft delete table inet off; systemctl start bird")
    with contextlib.suppress(AssertionError):
        eventually(lambda: site.next_hops() == [3, 3], 15)
    hops = site.next_hops()
    assert hops == [3, 3], (
        f"BROKEN: 15 s after its boot the router has {hops} next hops, 10 phones met "
        f"{calls(site, 10, IPV4, patience_s=2)}, and doctor finds {[faults(site, host) for host in BALANCERS]}")
