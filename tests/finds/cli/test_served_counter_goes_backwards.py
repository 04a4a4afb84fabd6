"""A17: the counter hover_gate_served_connections_total falls when a service or a port leaves the gate's pool.

It is a sum over the doors that are open now. Prometheus takes any fall of a counter for a restart from zero, and so
counts all that the other doors have ever served a second time. In the control, the service stays.
"""

import time

from routed_kit import SECOND4, TRIGGER, A, fleet  # noqa: F401


@TRIGGER
def test_a_counter_never_falls(fleet, trigger):  # noqa: F811
    fleet.start(backends=1)
    fleet.echo(A)
    fleet.join(A)
    fleet.say(f"service add media --ipv4 {SECOND4} --ports 5222 --pool default")
    fleet.await_service([A], SECOND4)
    assert fleet.tally(500) == {A: 500}
    time.sleep(1)
    before = fleet.metrics(A)["hover_gate_served_connections_total"]
    if trigger:
        fleet.say("service remove media")
    time.sleep(2)
    assert fleet.metrics(A)["hover_gate_served_connections_total"] >= before
