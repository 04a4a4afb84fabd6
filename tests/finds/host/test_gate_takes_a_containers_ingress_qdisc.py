"""C10. A container's runtime limits its rate with an `ingress` qdisc on the host's end of its veth, as Kubernetes'
bandwidth plugin does. The gate puts a `clsact` qdisc on each such device as it appears, although this host has no
other pool's door, so the runtime's request fails. In the control the host has no gate."""

import time

from routed_kit import TRIGGER, A, B, fleet  # noqa: F401


@TRIGGER
def test_a_container_can_be_given_a_rate_limit(fleet, trigger):  # noqa: F811
    fleet.start(backends=2, gates=[A if trigger else B])
    for host in A, B:
        fleet.echo(host)
    fleet.join(A if trigger else B)
    fleet.sh(A, "sysctl net.ipv4.conf.all.forwarding=1; ip link add pod0 up type veth peer inner0")
    time.sleep(2)
    said = fleet.sh(A, "tc qdisc add dev pod0 handle ffff: ingress", check=False)
    assert said == "", f"BROKEN: {said}"
