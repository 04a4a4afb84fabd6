"""N24: two services may share an address on different ports, but a port that one has dropped stays its own for good.

The default service drops port 8883, which never had a client, so that a new service can have it. `service add` refuses
that, even when both steps are forced. In the control, the default service drops another port, and never had 8883.
"""

from routed_kit import IPV4, TRIGGER, A, B, fleet  # noqa: F401


@TRIGGER
def test_a_port_can_move_to_another_service(fleet, trigger):  # noqa: F811
    fleet.start(backends=2, ports=(5222, 8883 if trigger else 8884))
    fleet.echo(A), fleet.echo(B, 8883)
    fleet.join(A)
    fleet.say(f"backend add {B} --pool tls")
    fleet.say("service add default --ports 5222 --force")
    assert "Committed" in fleet.say(f"service add tls --ipv4 {IPV4} --ports 8883 --pool tls --force", check=False)
