"""B7, B11. One controller is paused. A script sends it an `undrain`, gives up after a second, and later has another
controller drain that backend. That is acknowledged. The first controller wakes, and commits the old `undrain`."""

import json
import select
import signal
import socket
import threading
import time

import pytest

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


def relay(client, address, passes, cuts_handshake):
    """Carries one connection, and holds the client's bytes while `passes` is clear."""
    with client, socket.create_connection((address, 6082)) as server:
        while ready := select.select([client, server], [], [], 10)[0]:
            source, sink = (server, client) if server in ready else (client, server)
            if source is server and cuts_handshake:
                passes.clear()
            if source is client and not passes.is_set():
                cuts_handshake = False
                passes.wait(10)
            if not (data := source.recv(65536)):
                return
            sink.sendall(data)


@TRIGGER
@pytest.mark.parametrize("held", ["handshake", "body", "whole_request", "first_request"])
def test_a_request_that_the_network_holds_up_undoes_no_later_one(founded, held, trigger):  # noqa: F811
    check_held_request(founded, held, trigger)


def check_held_request(plane, held, trigger):
    """Part of an `undrain` comes a second late, after a drain. In the control it comes before the drain."""
    def finish():
        passes.set()
        return link.getresponse().status

    target, passes = backend(0), threading.Event()
    plane.change("add", [backend(number) for number in range(3)])
    near, far = socket.socketpair()
    passes.set()
    threading.Thread(target=relay, args=(far, plane.addresses[0], passes, held == "handshake"), daemon=True).start()
    link, body = plane.connect(0), json.dumps({"op": "undrain", "backends": [target]}).encode()
    link.sock = plane.tls.wrap_socket(near, server_hostname=plane.addresses[0])
    link.sock.settimeout(10)
    if held == "first_request":
        time.sleep(0.2)
    elif held != "handshake":
        assert plane.ask(0, "/v1/backends", connection=link)[0] == 200
    if held.endswith("request"):
        passes.clear()
    link.request("POST", "/v1/changes", None, {"Authorization": f"Bearer {plane.token}", "Content-Length": len(body)})
    time.sleep(0.3)
    passes.clear()
    link.send(body)
    time.sleep(1)
    assert trigger or finish() == 200
    plane.change("drain", [target])
    assert not trigger or finish() in (200, 503)
    link.close()
    state = plane.members()[target]["state"]
    assert state == "draining", f"BROKEN: the last request was an acknowledged drain, and the backend is {state}"


def test_a_connection_that_has_rested_costs_at_most_one_retry(founded):  # noqa: F811
    """Its request looks just like one that was held up, so it is refused if it would undo a change made meanwhile."""
    def undrain(link, number, **fields):
        return founded.ask(0, "/v1/changes", {"op": "undrain", "backends": [backend(number)], **fields},
                           connection=link)[0]

    founded.change("add", [backend(number) for number in range(5)])
    links = [founded.connect(0) for _ in range(4)]
    founded.change("drain", [backend(0)], nodes=[0])
    for link in links:
        link.connect()
    assert founded.ask(0, "/v1/changes", {"op": "drain", "backends": [backend(1)]}, connection=links[1])[0] == 200
    time.sleep(1)
    founded.change("drain", [backend(2), backend(3)])
    assert undrain(links[0], 0) == 200, "the drain came before the connection"
    assert undrain(links[1], 1) == 200, "the drain came on this connection"
    assert undrain(links[2], 2, as_of=founded.read("/v1/status")["date"]) == 200
    assert [undrain(links[3], 3), undrain(links[3], 3)] == [503, 200]
