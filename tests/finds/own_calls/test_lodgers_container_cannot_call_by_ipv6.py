"""N18, and "Calls from a backend" in docs/services.md. A host has a balancer, a gate and a masqueraded container. While
its backend drains, the container's calls are routed into the balancer's device, which has no global IPv6 address. So
Linux gives an IPv6 call the service's own address as its source, and it hangs. In the control the calls use IPv4."""

import time

from boxes_kit import add_box
from conftest import ROOT, eventually
from hosts import IPV4, IPV6
from routed_kit import TRIGGER, A, fleet  # noqa: F401

LODGER = "10.0.1.201"
CALLS = 10


@TRIGGER
def test_a_container_on_a_balancers_host_calls_the_service_during_a_drain(fleet, trigger):  # noqa: F811
    address = IPV6 if trigger else IPV4
    fleet.start(backends=1)
    [host] = fleet.balancers
    for each in A, host:
        fleet.echo(each)
    fleet.join(A)
    add_box(fleet, host)
    fleet.sh(host, f"""ip address add fd00::1/64 dev boxes nodad; ip address add {LODGER}/24 dev eth0
        sysctl --load={ROOT}/packaging/gate-sysctl.conf
        nft 'table ip6 boxes {{ chain out {{ type nat hook postrouting priority 100;
            iifname boxes masquerade; }}; }}'""")
    fleet.sh("box", "ip address add fd00::2/64 dev eth0 nodad; ip route add default via fd00::1")
    eventually(lambda: fleet.tally(CALLS, address, host="box") == {A: CALLS})
    fleet.launch(host, "gate", address=LODGER)
    fleet.join(LODGER)
    fleet.say(f"backend drain {LODGER}")
    time.sleep(1)
    found = fleet.tally(CALLS, address, host="box", patience_s=4)
    assert found == {A: CALLS}, f"BROKEN: {found}"
