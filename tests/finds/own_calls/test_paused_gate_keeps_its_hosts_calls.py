"""N25. A gate is paused while a split takes a port from its pool. Its host's own new calls, and its container's, went
on reaching its own server."""

import time

import pytest

from boxes_kit import add_box
from routed_kit import A, B, ask_again, fleet  # noqa: F401


@pytest.mark.parametrize("is_named", [True, False])
def test_a_hosts_calls_follow_a_split_that_its_gate_has_missed(fleet, is_named):  # noqa: F811
    """`is_named` says that some service had the other pool before the pause."""
    fleet.start(backends=2)
    add_box(fleet, A)
    for host in A, B:
        fleet.echo(host)
    fleet.join(A)
    fleet.say(f"backend add {B} --pool green")
    if is_named:
        fleet.say("service split default default=100 green=0")
    time.sleep(2)
    calls = fleet.dial(5, host=A) | fleet.dial(5, host="box")
    assert set(calls.values()) == {A}
    fleet.sh(A, "kill -STOP $(cat /run/gate.pid)")
    fleet.say("service split default green=100 --force")
    time.sleep(3)
    found = fleet.tally(5, host=A) + fleet.tally(5, host="box")
    assert ask_again(calls) == {A: 10}
    assert found == {B: 10}, f"BROKEN: calls to the pool of {B} are {dict(found)}"
