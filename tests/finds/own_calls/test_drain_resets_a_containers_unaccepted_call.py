"""B8, C1. A container has connected to its own host's server, which has not accepted the call yet: it defers accepts,
as nginx's `deferred` does. The backend is then drained. When the kernel repeats its SYN-ACK, the gate takes the call
for a stray and ends the half-open socket, so the container's first message draws a reset. The control has no drain."""

import time

from boxes_kit import add_box
from hosts import IPV4
from routed_kit import PORT, TRIGGER, A, B, ask_again, fleet  # noqa: F401

DEFERRING = "    listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_DEFER_ACCEPT, 5)\n    "


@TRIGGER
def test_a_containers_connected_call_outlives_a_drain(fleet, trigger):  # noqa: F811
    fleet.start(backends=2)
    add_box(fleet, B)
    fleet.echo(A)
    start = "    await asyncio.start"
    fleet.write("/mnt/echo.py", fleet.read("/mnt/echo.py").replace(start, DEFERRING + start))
    fleet.echo(B)
    fleet.join(B)
    calls = fleet.sockets("box", 10)
    for call in calls:
        call.settimeout(5)
        call.connect((IPV4, PORT))
    fleet.join(A)
    if trigger:
        fleet.say(f"backend drain {B}")
    time.sleep(9)
    found = ask_again(calls)
    assert found == {B: 10}, f"BROKEN: the connected calls are {dict(found)}"
