"""N12. A container on a capped backend makes short calls to the service, which its host's server answers. None takes a
place at the turnstile, but each gives one back as it ends. So the gate lets in one phone too many for each, and keeps
them. In the control the host makes those calls itself."""

import time

from boxes_kit import add_box
from routed_kit import TRIGGER, A, ask_again, fleet  # noqa: F401

CAP = 20


@TRIGGER
def test_a_containers_calls_leave_the_cap_alone(fleet, trigger):  # noqa: F811
    fleet.start(backends=1)
    add_box(fleet, A)
    fleet.echo(A)
    fleet.join(A, options=f"--max-connections {CAP}")
    time.sleep(1)
    calls = {}
    for dials in 5, 5, 5, 40:  # The fleet sends a full backend no call.
        assert fleet.tally(40, host="box" if trigger else A) == {A: 40}
        calls |= fleet.dial(dials, patience_s=0.8)
        for phone in [phone for phone, answer in calls.items() if answer != A]:
            phone.close()
            del calls[phone]
    time.sleep(1)
    held = ask_again(calls)
    assert 0 < held[A] <= CAP, f"BROKEN: with a cap of {CAP}, {held[A]} phones are connected"
