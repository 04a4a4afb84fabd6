"""N3, N27. A backend's replies are lost on the direct way, so its gate relays them. It also relays those to its own
containers, whose addresses no balancer can reach. Their calls, which never left the host, hang for as long as the fault
lasts. In the control the host makes the calls itself."""

from boxes_kit import add_box
from conftest import eventually
from hosts import IPV4, ROUTER
from routed_kit import TRIGGER, A, ask_again, fleet  # noqa: F401


@TRIGGER
def test_a_containers_calls_outlive_relaying(fleet, trigger):  # noqa: F811
    fleet.start(backends=1)
    add_box(fleet, A)
    fleet.echo(A)
    fleet.join(A)
    caller = "box" if trigger else A
    calls, phones = fleet.dial(5, host=caller), fleet.dial(20)
    assert ask_again(calls) == {A: 5}
    fleet.sh(ROUTER, "nft 'table ip sources { chain through { type filter hook forward priority 0; "
                     f"iifname n10.1.0 ip saddr {IPV4} drop; }}; }}'")
    eventually(lambda: ask_again(phones) == {A: 20})
    eventually(lambda: "replies go through balancers" in fleet.say("status"))
    old, new = ask_again(calls), fleet.tally(5, host=caller, patience_s=3)
    assert old == new == {A: 5}, f"BROKEN: the open calls are {dict(old)}, and new ones {dict(new)}"
