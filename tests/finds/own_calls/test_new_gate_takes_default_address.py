"""B6, N25: a new gate takes the default service's address, and so resets its host's calls to that service.

C is a client of the default service on A, and is to join the pool `media`, which that service never names. Its gate is
started before `backend add --pool media`, as docs/operations.md has it. In the control, C is added first.
"""

import time

from routed_kit import IPV4, IPV6, SECOND4, TRIGGER, A, B, C, ask_again, eventually, fleet  # noqa: F401


@TRIGGER
def test_a_hosts_calls_outlive_its_gates_first_start(fleet, trigger):  # noqa: F811
    fleet.start(gates=[A, B])
    fleet.echo(A), fleet.echo(B, 443), fleet.echo(C, 443)
    fleet.join(A)
    fleet.say(f"backend add {B} --pool media")
    fleet.say(f"service add media --ipv4 {SECOND4} --ports 443 --pool media")
    calls = fleet.dial(10, IPV4, host=C) | fleet.dial(10, IPV6, host=C)
    assert ask_again(calls) == {A: 20}

    if not trigger:
        fleet.say(f"backend add {C} --pool media")
    fleet.launch(C, "gate")
    eventually(lambda: "is up" in fleet.log(C))
    time.sleep(1)
    ask_again(calls)
    fleet.join(C, options="--pool media")
    assert ask_again(calls) == {A: 20}
