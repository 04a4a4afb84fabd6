"""C9, and "Calls from a backend" in docs/services.md. A host's way out is narrower than its container's link, so it
answers the container's long packets with "too big". If they are for an IPv6 address that the host has, Linux sends that
error from the same address. Once the host's own server has answered the container, the gate guards their bridge, and
drops the error. So long messages to the fleet hang. In the control the container has never called its own host."""

from boxes_kit import add_box
from conftest import eventually
from hosts import IPV6
from routed_kit import TRIGGER, A, B, ask, fleet  # noqa: F401

CALLS = 3


@TRIGGER
def test_a_containers_long_message_crosses_a_narrow_uplink(fleet, trigger):  # noqa: F811
    fleet.start(backends=2)
    add_box(fleet, A)
    fleet.sh(A, """ip address add fd00::1/64 dev boxes nodad; sysctl net.ipv6.conf.all.forwarding=1
        ip -6 route change default via 2001:db8:2::254 mtu lock 1300
        nft 'table ip6 boxes { chain out { type nat hook postrouting priority 100; iifname boxes masquerade; }; }'""")
    fleet.sh("box", "ip address add fd00::2/64 dev eth0 nodad; ip route add default via fd00::1")
    for host in A, B:
        fleet.echo(host)
    fleet.join(A, B)
    if trigger:
        eventually(lambda: fleet.tally(1, IPV6, host="box") == {A: 1})
    fleet.say(f"backend drain {A}")
    eventually(lambda: fleet.tally(1, IPV6, host="box") == {B: 1})
    calls = fleet.dial(CALLS, IPV6, host="box", patience_s=3)
    found = [ask(call, lambda: call.sendall(b"x" * 20_000)) for call in calls]
    assert found == [B] * CALLS, f"BROKEN: {found}"
