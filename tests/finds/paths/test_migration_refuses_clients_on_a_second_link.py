"""K8. An old direct-return balancer still sends a backend its clients, who are on the backend's second link. The host
also forwards for containers. Once its gate runs, and until it is added, those clients pass for containers, and their
new calls hang. In the control the host forwards nothing."""

import time

from hosts import BOOT, IPV4
from routed_kit import TRIGGER, A, B, ask_again, fleet  # noqa: F401


@TRIGGER
def test_an_old_balancers_clients_are_served_until_the_backend_is_added(fleet, trigger):  # noqa: F811
    fleet.start(backends=2, gates=[A])
    fleet.run("unshare", "--mount", "--net", "sh", "-ec", BOOT, "-", "client")
    # A macvlan stands for a real card, since the gate takes any veth for a container's.
    fleet.sh("client", f"""ip link add eth0 up type veth peer wire; ip link set wire up
        ip link add link wire eth1 netns $(cat /mnt/{B}/process) type macvlan
        ip address add 10.9.0.2/24 dev eth0; ip route add {IPV4} via 10.9.0.1
        sysctl net.ipv4.conf.all.arp_ignore=1""")
    fleet.sh(B, f"""ip link set eth1 up; ip address add 10.9.0.1/24 dev eth1; ip address add {IPV4}/32 dev lo
        ip link add docker0 up type bridge; sysctl net.ipv4.conf.all.forwarding={int(trigger)}""")
    fleet.echo(B)
    calls = fleet.dial(10, host="client")
    assert ask_again(calls) == {B: 10}
    fleet.launch(B, "gate")
    time.sleep(10)
    assert "is up" in fleet.log(B)
    old, new = ask_again(calls), fleet.tally(10, host="client", patience_s=4)
    assert old == new == {B: 10}, f"BROKEN: the open calls are {dict(old)}, and new ones {dict(new)}"
