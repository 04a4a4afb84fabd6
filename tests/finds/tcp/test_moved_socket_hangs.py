"""C1, C10. A server moves a connection to a new socket with TCP_REPAIR, as CRIU does, on a backend with a firewall.
The splice went with the old socket, so the new one's numbers reach the phone untranslated."""

import socket

from clients_kit import TRIGGER, own_wire, take_port  # noqa: F401
from conftest import eventually
from move_kit import FIREWALL, Attended, accept, moved, talk


@TRIGGER
def test_a_connection_outlives_its_move_to_another_socket(fleet, trigger):
    """The control's backend has no firewall."""
    listener = Attended(fleet, *take_port(fleet))
    listener.settimeout(20)
    if trigger:
        fleet.lab.sh("backend:0", FIREWALL)
    eventually(lambda: fleet.gate_metric(0, "accepting") == 1)
    found = []
    for phone, new in zip(fleet.mixed_phones(1), fleet.sockets("backend:0", 4, socket.AF_INET6, socket.SOCK_STREAM)):
        phone.settimeout(20)
        fleet.dial([phone])
        old = accept(listener, phone)
        assert talk(phone, old)
        found.append(talk(phone, moved(old, new)))
    assert found == [True] * 4, f"BROKEN: which of 4 moved connections went on: {found}"
