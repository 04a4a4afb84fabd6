"""L8. A router sends the public service to two balancers, and an internal one to two others. The first two have a
firewall that bars the internal address. No packet for that ever comes to them, yet both withdraw, and the public
service has no balancer left. The control has no firewall."""

import time

from hosts import IPV4, ROUTER
from routed_kit import SECOND4, TRIGGER, A, fleet  # noqa: F401


@TRIGGER
def test_balancers_that_carry_all_they_are_sent_stay(fleet, trigger):  # noqa: F811
    fleet.start(backends=1, balancers=4)
    fleet.echo(A, 5222, 1883)
    fleet.join(A)
    edge, inner = fleet.balancers[:2], fleet.balancers[2:]
    for address, hosts in (IPV4, edge), (SECOND4, inner):
        fleet.sh(ROUTER, f"ip route add {address} " + " ".join(f"nexthop via {host}" for host in hosts))
    for host in edge if trigger else []:
        fleet.sh(host, "nft 'table inet wall { chain out { type filter hook forward priority 0; "
                       f"ip daddr {SECOND4} drop; }}; }}'")
    fleet.say(f"service add inner --ipv4 {SECOND4} --ports 1883 --pool default")
    fleet.await_service([A], SECOND4, 1883)
    time.sleep(12)
    states = [[line for line in fleet.log(host).splitlines() if "with backend set" in line][-1] for host in edge]
    assert all("is ready" in state for state in states), f"BROKEN: {states}"
