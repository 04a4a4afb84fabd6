"""N3. A backend's replies are lost on the direct way, and a switch also drops packets whose two addresses are equal, as
the gate's probes' are. The gate then relays nothing. In the control the switch passes those."""

from conftest import eventually
from gate_kit import comes_true
from hosts import IPV4, ROUTER
from known import known_issue
from routed_kit import TRIGGER, A, ask_again, fleet  # noqa: F401


@known_issue("Paths", at="BROKEN")
@TRIGGER
def test_replies_are_relayed_behind_such_a_switch(fleet, trigger):  # noqa: F811
    fleet.start(backends=1)
    fleet.echo(A)
    fleet.join(A)
    phones = fleet.dial(20)
    eventually(lambda: ask_again(phones) == {A: 20})
    equal = f"ip saddr {IPV4} ip daddr {IPV4} drop;" if trigger else ""
    fleet.sh(ROUTER, "nft 'table ip sources { chain through { type filter hook forward priority 0; "
                     f"iifname n10.1.0 ip saddr {IPV4} drop; {equal} }}; }}'")
    assert comes_true(lambda: ask_again(phones) == {A: 20}, 10), "BROKEN: no reply is relayed"
