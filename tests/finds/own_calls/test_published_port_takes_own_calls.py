"""N25. A host publishes an unrelated container's port with Docker's rule, which takes that port at every local address.
Its calls to a service with the same port reach the fleet. Once its own pool shares that address, on another port,
they reach that container. In the control the container publishes another port."""

from boxes_kit import add_box, await_address
from hosts import IPV4
from routed_kit import PORT, TRIGGER, A, B, fleet  # noqa: F401


@TRIGGER
def test_a_hosts_calls_meet_no_published_port(fleet, trigger):  # noqa: F811
    fleet.start(backends=2)
    add_box(fleet, B)
    fleet.echo("box", 80)
    fleet.sh(B, f"""nft 'table ip docker {{ chain own {{ type nat hook output priority -100;
        ip daddr != 127.0.0.0/8 fib daddr type local \
        tcp dport {PORT if trigger else 8080} dnat to 172.17.0.2:80; }}; }}'""")
    fleet.echo(A)
    fleet.echo(B, 8443)
    fleet.join(A)
    fleet.say(f"backend add {B} --pool media")
    await_address(fleet, B, False)
    assert fleet.tally(10, host=B) == {A: 10}
    fleet.say(f"service add media --ipv4 {IPV4} --ports 8443 --pool media")
    await_address(fleet, B, True)
    found = fleet.tally(10, host=B)
    assert found == {A: 10}, f"BROKEN: calls to the pool of {A} are {dict(found)}"
