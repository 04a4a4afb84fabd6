"""B7, B11. One controller is paused. A script sends it an `undrain`, gives up after a second, and later has another
controller drain that backend. That is acknowledged. The first controller wakes, and commits the old `undrain`."""

import json
import signal
import time

import pytest

from control_plane import backend, founded  # noqa: F401
from known import known_issue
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


@TRIGGER
@pytest.mark.parametrize("connection", ["new", pytest.param("reused", marks=known_issue("Lost changes", at="BROKEN"))])
def test_a_request_that_the_network_holds_up_undoes_no_later_one(founded, connection, trigger):  # noqa: F811
    """The last byte of an `undrain` comes a second late, after a drain. In the control it comes before the drain."""
    def finish():
        link.send(body[-1:])
        return link.getresponse().status

    plane, target = founded, backend(0)
    plane.change("add", [backend(number) for number in range(3)])
    link, body = plane.connect(0), json.dumps({"op": "undrain", "backends": [target]}).encode()
    if connection == "reused":
        assert plane.ask(0, "/v1/backends", connection=link)[0] == 200
    headers = {"Authorization": f"Bearer {plane.token}", "Content-Length": len(body)}
    link.request("POST", "/v1/changes", body[:-1], headers)
    time.sleep(1)
    assert trigger or finish() == 200
    plane.change("drain", [target])
    assert not trigger or finish() in (200, 503)
    link.close()
    state = plane.members()[target]["state"]
    assert state == "draining", f"BROKEN: the last request was an acknowledged drain, and the backend is {state}"
