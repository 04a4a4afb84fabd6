"""N12. A socket is away for over 15 s, being moved with TCP_REPAIR. Its place under the cap goes to another phone, and
it is one too many once it is restored."""

import socket
import time

import move_kit
from clients_kit import own_wire, take_port, vanish  # noqa: F401
from conftest import eventually
from known import known_issue
from resets_kit import address


@known_issue("Backend hosts", at="BROKEN")
def test_a_socket_keeps_its_place_through_a_long_move(fleet, monkeypatch):
    listener = move_kit.Attended(fleet, *take_port(fleet))
    listener.settimeout(20)
    eventually(lambda: fleet.gate_metric(0, "accepting") == 1)
    fleet.lab.sh("backend:0", "ss -K state established sport = $HOVER_PORT")  # The fixture's own calls.
    [phone] = fleet.dial(fleet.phones(1))
    old = move_kit.accept(listener, phone)
    assert move_kit.talk(phone, old)
    fleet.lab.hover("backend", "add", address(0), "--max-connections", 1)
    [latecomer] = fleet.phones(1)

    def close_for_long(connection):
        vanish(connection)
        fleet.restart("gate", 0)  # It counts as it starts.
        time.sleep(18)
        latecomer.setblocking(False)
        latecomer.connect_ex(fleet.service_for(latecomer))
        time.sleep(2)

    monkeypatch.setattr(move_kit, "vanish", close_for_long)
    new = move_kit.moved(old, *fleet.sockets("backend:0", 1, socket.AF_INET6, socket.SOCK_STREAM))
    assert move_kit.talk(phone, new)
    held = fleet.lab.sh("backend:0", "ss -Htn state established sport = $HOVER_PORT dst " + phone.getsockname()[0])
    assert len(held.splitlines()) == 1, f"BROKEN: with a cap of 1 it holds\n{held}"
