"""B7, D1. A backend has been drained, and its deadline has passed. Its container calls the service. The drained server
takes each call, and the gate then resets it. In the control the container is on a backend that is not drained."""

import collections
import time

from boxes_kit import add_box
from routed_kit import TRIGGER, A, B, ask_again, fleet  # noqa: F401


@TRIGGER
def test_a_containers_new_calls_avoid_its_drained_host(fleet, trigger):  # noqa: F811
    fleet.start(backends=2)
    add_box(fleet, B if trigger else A)
    for host in A, B:
        fleet.echo(host)
    fleet.join(A, B)
    fleet.say(f"backend drain {B} --deadline-s 2 --wait")
    time.sleep(4)
    calls = fleet.dial(10, host="box")
    time.sleep(25)
    first, later = collections.Counter(calls.values()), ask_again(calls)
    assert first == later == {A: 10}, f"BROKEN: the calls were at first {dict(first)}, and 25 s later {dict(later)}"
