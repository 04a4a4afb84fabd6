"""N25. A gate hears no controller and no balancer while a split takes a port from its pool. Its host can still reach
the fleet through the router, but its own new calls went on reaching its own server. In the control only the controller
is cut off, and the gate has the split from the balancer."""

from conftest import eventually
from gate_kit import comes_true
from routed_kit import TRIGGER, A, B, ask_again, fleet  # noqa: F401


@TRIGGER
def test_a_hosts_calls_follow_a_split_while_its_gate_is_cut_off(fleet, trigger):  # noqa: F811
    fleet.start(backends=2)
    for host in A, B:
        fleet.echo(host)
    fleet.join(A)
    fleet.say(f"backend add {B} --pool green")
    fleet.say("service split default default=100 green=0")
    eventually(lambda: fleet.tally(5, host=A) == {A: 5}, 30)
    calls = fleet.dial(5, host=A)
    unheard = ", ".join(fleet.controllers + (fleet.balancers if trigger else []))
    fleet.sh(A, f"""nft 'table ip cut {{ chain in {{ type filter hook input priority 0;
        ip saddr {{ {unheard} }} drop; }}; }}'""")
    fleet.say("service split default green=100 --force")
    fleet.await_service([B])
    follows = comes_true(lambda: fleet.tally(5, host=A) == {B: 5}, 20)
    assert ask_again(calls) == {A: 5}
    assert follows, f"BROKEN: calls to the pool of {B} are {dict(fleet.tally(5, host=A))}"
    fleet.sh(A, "nft delete table ip cut")
    fleet.say("service split default default=100 green=0 --force")
    eventually(lambda: fleet.tally(5, host=A) == {A: 5}, 30)
