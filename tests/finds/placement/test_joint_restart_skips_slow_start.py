"""N22. A deploy restarts a backend's gate and its server together, and the server is away for 2 s. The new gate takes
its predecessor's word that the server was serving, so no slow start begins. In the control only the server restarts."""

import time

from routed_kit import TRIGGER, A, B, fleet  # noqa: F401


@TRIGGER
def test_a_restarted_server_starts_slowly(fleet, trigger):  # noqa: F811
    fleet.start(backends=2)
    for host in A, B:
        fleet.echo(host)
    fleet.join(A, B)
    time.sleep(3)
    fleet.say("settings --slow-start-s 600")
    time.sleep(1)
    if trigger:
        fleet.stop(A, "gate")
    fleet.stop(A, "server")
    if trigger:
        fleet.launch(A, "gate")
    time.sleep(2)
    fleet.echo(A)
    time.sleep(20)  # Two rounds of weights.
    landed = fleet.tally(400)
    assert landed[A] + landed[B] == 400
    assert 0 < landed[A] < 80, f"BROKEN: 20 s into a slow start of 600 s, about 26 were due: {dict(landed)}"
