"""L8. One balancer of three has a firewall that forwards nothing to a second service, and must leave ECMP. In the
control all three have that rule, as for a service that is meant for a few clients, and none has a fault."""

import time

from known import known_issue
from routed_kit import SECOND4, TRIGGER, A, fleet  # noqa: F401


@known_issue("Balancers that stay", at="BROKEN")
@TRIGGER
def test_a_balancer_that_alone_bars_a_service_leaves(fleet, trigger):  # noqa: F811
    fleet.start(backends=1, balancers=3)
    fleet.echo(A, 5222, 1883)
    fleet.join(A)
    fleet.say(f"service add sensors --ipv4 {SECOND4} --ports 1883 --pool default")
    fleet.await_service([A], SECOND4, 1883)
    first = fleet.balancers[0]
    for host in [first] if trigger else fleet.balancers:
        fleet.sh(host, "nft 'table inet wall { chain out { type filter hook forward priority 0; "
                       f"ip daddr {SECOND4} drop; }}; }}'")

    time.sleep(12)
    states = [[line for line in fleet.log(host).splitlines() if "with backend set" in line][-1]
              for host in fleet.balancers]
    assert ["is ready" in state for state in states] == [not trigger, True, True], f"BROKEN: {states}"
