"""N24, N25. A second service has the default address, on a port that fleet.toml does not name. A host whose gate runs,
but which has yet to be added, calls it. Nobody gives that gate a set, so it takes the address and sends the fleet only
the calls to the ports in its file. The host's own listener takes the call. In the control the host has been added."""

import socket
import time

from calls_kit import TRIGGER
from conftest import eventually
from wire import wired_lab

PORT = 1883


@TRIGGER
def test_a_host_that_has_yet_to_be_added_calls_another_service(tmp_path, trigger):
    with wired_lab(tmp_path / "lab", "--spare-backends", 1) as fleet:
        listeners = [fleet.sockets(f"backend:{index}", 1, socket.AF_INET, socket.SOCK_STREAM)[0] for index in (2, 3)]
        for listener in listeners:
            listener.bind(("", PORT))
            listener.listen(1024)
        fleet.lab.hover("backend", "add", "10.128.0.3", "--pool", "push")
        fleet.lab.hover("service", "add", "push", "--ipv4", fleet.services[False], "--ports", PORT, "--pool", "push")
        if not trigger:
            fleet.lab.hover("backend", "add", "10.128.0.4", "--pool", "spare")
        eventually(lambda: fleet.gate_metric(3, "accepting") is not None)
        time.sleep(7)  # A gate that nobody polls asks for news after 5 s.
        [call] = fleet.sockets("backend:3", 1, socket.AF_INET, socket.SOCK_STREAM)
        call.settimeout(1)
        call.connect_ex((fleet.services[False], PORT))
        ports = f"sport = {PORT} and dport = {call.getsockname()[1]}"
        held = fleet.lab.sh("backend:3", f"ss -Htn state established {ports}")
    assert not held, f"BROKEN: the call reached the host's own server: {held}"
