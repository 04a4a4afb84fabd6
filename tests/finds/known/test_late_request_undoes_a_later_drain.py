"""B7, B11. One controller is paused. A script sends it an `undrain`, gives up after a second, and later has another
controller drain that backend. That is acknowledged. The first controller wakes, and commits the old `undrain`."""

import signal
import time

from control_plane import backend, founded  # noqa: F401
from stream_kit import TRIGGER


@TRIGGER
def test_an_acknowledged_drain_is_not_undone_by_an_earlier_request(founded, trigger):  # noqa: F811
    plane, target = founded, backend(0)
    plane.change("add", [backend(number) for number in range(3)])
    plane.change("drain", [target])
    slow = (plane.leader() + 1) % 3
    others = [node for node in range(3) if node != slow]
    link = plane.connect(slow, timeout=1)
    assert plane.ask(slow, "/v1/backends", connection=link)[0] == 200
    if trigger:
        plane.signal(signal.SIGSTOP, slow)
    plane.ask(slow, "/v1/changes", {"op": "undrain", "backends": [target]}, connection=link)
    link.close()
    plane.change("undrain", [target], nodes=others)
    plane.change("drain", [target], nodes=others)
    time.sleep(2)
    plane.signal(signal.SIGCONT, slow)
    time.sleep(4)
    state = plane.members(others)[target]["state"]
    assert state == "draining", f"BROKEN: the last request was an acknowledged drain, and the backend is {state}"
