"""N27. A backend's public link gets its default route after the gate has started, as by DHCP or BGP at a boot. The gate
lists its uplinks only once, so it never takes replies from that one. When a split gives the host the service's address,
its open calls hang. In the control the route is there when the gate starts."""

from boxes_kit import await_address, restart_gate
from hosts import ROUTER
from routed_kit import TRIGGER, A, B, ask_again, fleet  # noqa: F401


@TRIGGER
def test_a_hosts_calls_by_a_later_uplink_outlive_a_split(fleet, trigger):  # noqa: F811
    fleet.start(backends=2)
    for host in A, B:
        fleet.echo(host)
    fleet.join(A)
    fleet.say(f"backend add {B} --pool canary")
    await_address(fleet, B, False)
    fleet.sh(ROUTER, f"""ip link add public up type veth peer eth1 netns $(cat /mnt/{B}/process)
        ip address add 10.9.0.254/24 dev public; ethtool -K public tx off""")
    fleet.sh(B, """ip link set eth1 up; ethtool -K eth1 tx off; ip address add 10.9.0.2/24 dev eth1
        ip route add 10.0.0.0/16 via 10.1.0.254; ip route replace default via 10.9.0.254""")
    if not trigger:
        restart_gate(fleet, B)
    calls = fleet.dial(10, host=B)
    assert ask_again(calls) == {A: 10}
    fleet.say("service split default default=100 canary=0")
    await_address(fleet, B, True)
    found = ask_again(calls)
    assert found == {A: 10}, f"BROKEN: the open calls are {dict(found)}"
