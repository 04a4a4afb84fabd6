"""C1, N27. As test_route_through_a_container_resets_calls.py, but the route stays and the gate restarts."""

from boxes_kit import add_box, await_address, restart_gate
from hosts import IPV4
from routed_kit import TRIGGER, A, B, ask_again, fleet  # noqa: F401


@TRIGGER
def test_a_containers_calls_outlive_a_restart_beside_a_route_in_another_table(fleet, trigger):  # noqa: F811
    fleet.start(backends=2)
    add_box(fleet, B)
    fleet.echo(A)
    fleet.echo(B, 8443)
    fleet.join(A)
    fleet.say(f"service add media --ipv4 {IPV4} --ports 8443 --pool media")
    fleet.join(B, options="--pool media")
    await_address(fleet, B, True)
    calls = fleet.dial(10, host="box")
    assert ask_again(calls) == {A: 10}
    if trigger:
        fleet.sh(B, "ip route add default via 172.17.0.3 table 100")
    restart_gate(fleet, B)
    old, new = ask_again(calls), fleet.tally(10, host="box", patience_s=3)
    assert old == new == {A: 10}, f"BROKEN: the open calls are {dict(old)}, and new ones {dict(new)}"
