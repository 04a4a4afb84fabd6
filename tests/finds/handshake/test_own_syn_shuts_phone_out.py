"""C1, C10. A backend follows RFC 1337, and its firewall's only rule drops invalid packets. Phones without timestamps
call again from ports that are in TIME_WAIT there, and nothing is lost. About one in 100 connects and then hears
nothing, since the half-open socket that the gate made to end the TIME_WAIT stays. The control leaves RFC 1337 off."""

import socket
import time
from concurrent.futures import ThreadPoolExecutor

from clients_kit import HOST_CHECK_S, TRIGGER, fates, own_wire  # noqa: F401

WALL = "nft 'table inet wall { chain in { type filter hook input priority 0; ct state invalid drop; }; }'"


@TRIGGER
def test_a_backend_with_a_stateful_firewall_serves_ports_that_are_in_time_wait(fleet, trigger):
    fleet.on_backends(f"sysctl net.ipv4.tcp_rfc1337={int(trigger)} && {WALL}")
    time.sleep(HOST_CHECK_S)
    waiting = []

    def is_served(phone, port):
        phone.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        phone.bind(("", port))
        phone.connect(fleet.service_for(phone))
        phone.sendall(b"y" * 12_000 + b"\nclose\n")
        phone.settimeout(3)
        try:
            while phone.recv(65536):
                pass
        except TimeoutError:
            waiting.append(phone)
            return False
        phone.close()
        return True

    ports, calls, deadline = list(range(20_000, 20_200)), 0, time.monotonic() + 20
    with ThreadPoolExecutor(16) as pool:
        while time.monotonic() < deadline and len(waiting) < 5:
            calls += len(ports)
            served = list(pool.map(is_served, fleet.phones(len(ports), timestamps=False), ports))
            ports = [port for port, was_served in zip(ports, served) if was_served]
    seen = fates(waiting, 15)
    assert seen["answered"] == len(waiting), f"BROKEN: of {calls} phones that connected, those that waited were {seen}"
