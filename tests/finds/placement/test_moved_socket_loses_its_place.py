"""N12. A gate counted its sockets while one was away, being moved with TCP_REPAIR, and gave its place under the cap to
another phone. The restored socket was then one too many."""

import socket
import time

import move_kit
from clients_kit import TRIGGER, own_wire, take_port, vanish  # noqa: F401
from conftest import eventually
from resets_kit import address, members


@TRIGGER
def test_a_socket_keeps_its_place_under_the_cap_while_it_is_moved(fleet, monkeypatch, trigger):
    """A gate counts as it starts. In the control it is not restarted."""
    lab = fleet.lab
    listener = move_kit.Attended(fleet, *take_port(fleet))
    listener.settimeout(20)
    eventually(lambda: fleet.gate_metric(0, "accepting") == 1)
    lab.sh("backend:0", "ss -K state established sport = $HOVER_PORT")  # The fixture's own calls.
    [phone] = fleet.dial(fleet.phones(1))
    old = move_kit.accept(listener, phone)
    assert move_kit.talk(phone, old)
    lab.hover("backend", "add", address(0), "--max-connections", 1)
    [latecomer] = fleet.phones(1)

    def close_while_another_calls(connection):
        vanish(connection)
        if trigger:
            with fleet.down("gate", 0):
                pass
        eventually(lambda: fleet.gate_metric(0, "accepting") == 1)
        latecomer.setblocking(False)
        latecomer.connect_ex(fleet.service_for(latecomer))
        time.sleep(2)

    monkeypatch.setattr(move_kit, "vanish", close_while_another_calls)
    new = move_kit.moved(old, *fleet.sockets("backend:0", 1, socket.AF_INET6, socket.SOCK_STREAM))
    held = lab.sh("backend:0", "ss -Htn state established sport = $HOVER_PORT dst " + phone.getsockname()[0])
    assert move_kit.talk(phone, new)
    assert len(held.splitlines()) == 1, f"BROKEN: with a cap of 1 it holds\n{held}"
    assert members(lab)[address(0)]["connections"] == 1
