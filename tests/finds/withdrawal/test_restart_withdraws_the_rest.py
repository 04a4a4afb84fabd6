"""B3, L1, L8. Every balancer's firewall lacks a port that was added and is not yet used, so all stay in. One restarts.
It is ready most of a second before its probes have shown the fault, and passes for sound, so all the others withdraw
and the fleet's whole load falls on it."""

import time

import hosts
from balancer_kit import TRIGGER
from conftest import eventually
from hosts import BALANCERS, NEW_FLEET, OPERATOR, ROUTER
site = hosts.site


@TRIGGER
def test_the_other_balancers_stay_while_one_restarts(site, trigger):
    site.follow(*NEW_FLEET)
    for host in BALANCERS:
        site.sh(host, "nft 'table inet wall { chain out { type filter hook forward priority 0; policy drop; "
                      f"tcp dport {{ 1883{'' if trigger else ', 8443'} }} accept; }}; }}'")
    site.sh(OPERATOR, "hover settings --add-port 8443")
    time.sleep(7)
    eventually(lambda: site.next_hops() == [3, 3])
    watch = site.popen(ROUTER, "sh -c 'for _ in $(seq 300); do echo $(ip -4 route show proto bird); sleep 0.02; done'")
    site.sh(BALANCERS[0], "systemctl restart windhover-balancer")
    looks = watch.stdout.read().splitlines()
    without = [look for look in looks if not any(f"via {host} " in look for host in BALANCERS[1:])]
    assert not without, f"BROKEN: in {len(without)} of {len(looks)} looks the router had neither of the other two"
