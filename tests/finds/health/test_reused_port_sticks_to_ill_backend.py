"""H3, H4. A firewall shuts one backend off, and the fleet leaves it out. Its phones give up and dial again from the
same ports. Their SYNs are offered to the gate that claims the 5-tuple, however ill it is. The old socket is still
there, so the gate does not bounce them, and they never reach a backend that is well."""

import select
import socket
import time

import pytest

from balancer_kit import TRIGGER, own_fleet, prepare, vanish  # noqa: F401
from wire import Call, port_of


@pytest.mark.parametrize("timestamps", [False, True])
@TRIGGER
def test_phones_of_an_ill_backend_connect_to_another(fleet, trigger, timestamps):
    """In the control they dial from other ports."""
    first = [prepare(phone, 20000 + index) for index, phone in enumerate(fleet.phones(60, timestamps=timestamps))]
    calls = [call for call in map(Call, fleet.dial(first)) if call.backend == "backend:0"]
    ports = [port_of(call.connection) + (0 if trigger else 1000) for call in calls]
    time.sleep(2)
    fleet.lab.exec("backend:0", "nft", "table inet wall { chain in { type filter hook input priority 0; "
                   f"tcp dport {fleet.port} drop; }}; }}")
    time.sleep(4)
    assert "backend:0" not in {call.backend for call in fleet.calls(30)}
    for call in calls:
        vanish(call)

    waiting = {prepare(phone, port) for phone, port in zip(fleet.phones(len(ports), timestamps=timestamps), ports)}
    for phone in waiting:
        phone.setblocking(False)
        phone.connect_ex(fleet.service_for(phone))
    deadline = time.monotonic() + 20
    while waiting and (ready := select.select([], waiting, [], max(0, deadline - time.monotonic()))[1]):
        assert not any(phone.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR) for phone in ready)
        waiting -= set(ready)
    assert not waiting, f"BROKEN: {len(waiting)} of {len(ports)} phones could not connect in 20 s"
