"""C1, N27. A host has a route through one of its containers, as for a nested network or a VPN. A gate that starts takes
their bridge for an uplink, and replaces the filter that sends the containers' calls on. So its restart resets every
open call to another pool's port, and new ones hang. In the control there is no such route."""

from boxes_kit import add_box, await_address, restart_gate
from hosts import IPV4
from routed_kit import TRIGGER, A, B, ask_again, fleet  # noqa: F401


@TRIGGER
def test_a_containers_calls_outlive_a_restart_of_the_gate(fleet, trigger):  # noqa: F811
    fleet.start(backends=2)
    add_box(fleet, B)
    if trigger:
        fleet.sh(B, "ip route add 10.244.0.0/24 via 172.17.0.2")
    fleet.echo(A)
    fleet.echo(B, 8443)
    fleet.join(A)
    fleet.say(f"service add media --ipv4 {IPV4} --ports 8443 --pool media")
    fleet.join(B, options="--pool media")
    await_address(fleet, B, True)
    calls = fleet.dial(10, host="box")
    assert ask_again(calls) == {A: 10}
    restart_gate(fleet, B)
    old, new = ask_again(calls), fleet.tally(10, host="box", patience_s=3)
    assert old == new == {A: 10}, f"BROKEN: the open calls are {dict(old)}, and new ones {dict(new)}"
