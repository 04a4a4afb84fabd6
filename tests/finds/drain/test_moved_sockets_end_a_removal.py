"""B8, N19, D6. A backend was being removed, with ten minutes to go. Its server's sockets were then away for 2 s, being
moved with TCP_REPAIR. The gate reported itself empty, the backend left the set, and the restored connection was
lost."""

import socket
import time

import move_kit
from clients_kit import TRIGGER, own_wire, take_port, vanish  # noqa: F401
from conftest import eventually
from resets_kit import address, addresses, members


@TRIGGER
def test_a_leaving_backends_connection_outlives_its_move(fleet, monkeypatch, trigger):
    """In the control the removal begins after the move."""
    lab = fleet.lab
    listener = move_kit.Attended(fleet, *take_port(fleet))
    listener.settimeout(20)
    eventually(lambda: fleet.gate_metric(0, "accepting") == 1)
    lab.sh("backend:0", "ss -K state established sport = $HOVER_PORT")  # The fixture's own calls.
    [phone] = fleet.dial(fleet.phones(1))
    old = move_kit.accept(listener, phone)
    lab.hover("backend", "add", *addresses(1, 2), "--wait")
    if trigger:
        lab.hover("backend", "remove", address(0))
    time.sleep(2)
    assert move_kit.talk(phone, old) and members(lab)[address(0)]["connections"] == 1

    def close_for_a_while(connection):
        vanish(connection)
        time.sleep(2)

    monkeypatch.setattr(move_kit, "vanish", close_for_a_while)
    new = move_kit.moved(old, *fleet.sockets("backend:0", 1, socket.AF_INET6, socket.SOCK_STREAM))
    if not trigger:
        lab.hover("backend", "remove", address(0))
    time.sleep(2)
    print(lab.sh("operator", "hover log | tail -2"))
    assert (address(0) in members(lab), move_kit.talk(phone, new)) == (True, True)
