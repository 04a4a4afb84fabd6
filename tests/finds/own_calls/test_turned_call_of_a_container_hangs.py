"""B6, and "Calls from a backend" in docs/services.md. A rule turns a container's calls to the service, as kube-proxy's
does for a pod. The gate's filter comes before that rule, and gives them no mark. So once the host has the service's
address, open calls and new ones hang. In the control the container calls the service's own address."""

from boxes_kit import add_box, await_address
from conftest import eventually
from hosts import IPV4
from routed_kit import SECOND4, TRIGGER, A, B, ask_again, fleet  # noqa: F401

ALIAS, CALLS = "10.96.0.10", 5


@TRIGGER
def test_a_containers_turned_calls_outlive_its_hosts_getting_the_address(fleet, trigger):  # noqa: F811
    called = ALIAS if trigger else IPV4
    fleet.start(backends=2)
    add_box(fleet, A)
    fleet.sh(A, f"""nft 'table ip alias {{ chain in {{ type nat hook prerouting priority -100;
        ip daddr {ALIAS} dnat to {IPV4}; }}; }}'""")
    for host in A, B:
        fleet.echo(host)
    fleet.join(B)
    fleet.say(f"backend add {A} --pool media")
    fleet.say(f"service add media --ipv4 {SECOND4} --ports 5222 --pool media")
    await_address(fleet, A, False)
    eventually(lambda: fleet.tally(CALLS, called, host="box") == {B: CALLS}, 30)
    calls = fleet.dial(CALLS, called, host="box")
    assert ask_again(calls) == {B: CALLS}
    fleet.say("service split default default=100 media=0")
    await_address(fleet, A, True)
    found = {"open": ask_again(calls), "new": fleet.tally(CALLS, called, host="box", patience_s=3)}
    assert found == {"open": {B: CALLS}, "new": {B: CALLS}}, f"BROKEN: the container's calls: {found}"
