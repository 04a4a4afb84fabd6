"""B7, D1. A gate confirms a drain before its programs know that the host's own calls must now go to the fleet. They
learn that from the thread that mends the host, after the gate's next tick. Until then the host and its containers open
connections on the draining backend. In the control the caller is a phone."""

import time

import pytest

from boxes_kit import add_box
from hosts import IPV4, PHONES
from routed_kit import PORT, TRIGGER, A, B, ask, fleet  # noqa: F401

ROUNDS = 8
CALLS = 5


@TRIGGER
@pytest.mark.parametrize("caller", [A, "box"], ids=["host", "container"])
def test_no_call_opens_on_a_backend_whose_drain_is_acknowledged(fleet, trigger, caller):  # noqa: F811
    fleet.start(backends=2)
    add_box(fleet, A)
    for host in A, B:
        fleet.echo(host)
    fleet.join(A, B)
    reached = []
    for _ in range(ROUNDS):
        calls = fleet.sockets(caller if trigger else PHONES, CALLS)
        is_confirmed = not fleet.hover(f"backend drain {A}").get("unconfirmed")
        for call in calls * is_confirmed:
            call.settimeout(10)
            reached.append(ask(call, lambda: call.connect((IPV4, PORT))))
            call.close()
        fleet.say(f"backend undrain {A}")
        time.sleep(0.5)
    assert A not in reached, f"BROKEN: {reached.count(A)} of {len(reached)} calls opened on the draining backend"
