"""N27. A host forwards only on its uplink and its containers' bridge. Once it has a service's address, the gate brings
the replies to its containers' calls in by `lo`, which does not forward. Open calls and new ones hang, and nothing
reports it. In the control all devices forward."""

from boxes_kit import FORWARDING, add_box, await_address
from routed_kit import TRIGGER, A, B, ask_again, fleet  # noqa: F401


@TRIGGER
def test_a_containers_calls_outlive_a_split(fleet, trigger):  # noqa: F811
    fleet.start(backends=2)
    add_box(fleet, B, "net.ipv4.conf.eth0.forwarding=1 net.ipv4.conf.boxes.forwarding=1" if trigger else FORWARDING)
    for host in A, B:
        fleet.echo(host)
    fleet.join(A)
    fleet.say(f"backend add {B} --pool canary")
    await_address(fleet, B, False)
    calls = fleet.dial(10, host="box")
    assert ask_again(calls) == {A: 10}
    fleet.say("service split default default=100 canary=0")
    await_address(fleet, B, True)
    old, new = ask_again(calls), fleet.tally(10, host="box", patience_s=3)
    assert old == new == {A: 10}, f"BROKEN: the open calls are {dict(old)}, and new ones {dict(new)}"
