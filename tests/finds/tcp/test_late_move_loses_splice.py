"""C1, C10. A server moves a spliced connection with TCP_REPAIR. Trigger: its backend has spliced 80,000 others since
that one opened, so the gate's copy of its numbers has been pushed out."""

import contextlib
import socket
import sys
from concurrent.futures import ThreadPoolExecutor

from clients_kit import TRIGGER, own_wire, take_port  # noqa: F401
from conftest import eventually
from move_kit import FIREWALL, Attended, accept, moved, talk
from wire import KINDS, PHONES

CALLERS = """
import contextlib, socket, sys, time
host, port, count = sys.argv[1:]
ends = time.monotonic() + 60
for own in range(2000, 2000 + int(count)):
    if time.monotonic() < ends:
        with contextlib.suppress(OSError), socket.create_connection((host, port), 2, ("", own)) as phone:
            phone.recv(1)
"""


def let_others_call(fleet, listener, each):
    with ThreadPoolExecutor(len(KINDS)) as pool:
        callers = [pool.submit(fleet.lab.exec, PHONES[timestamps], sys.executable, "-c", CALLERS, fleet.services[ipv6],
                               fleet.port, each, timeout=90) for ipv6, timestamps in KINDS]
        listener.settimeout(0.2)
        while not all(caller.done() for caller in callers):
            with contextlib.suppress(TimeoutError):
                listener.accept()[0].close()
        for caller in callers:
            caller.result()


@TRIGGER
def test_an_old_connection_outlives_its_move_to_another_socket(fleet, trigger):
    listener = Attended(fleet, *take_port(fleet))
    listener.settimeout(20)
    fleet.lab.sh("backend:0", FIREWALL)
    eventually(lambda: fleet.gate_metric(0, "accepting") == 1)
    [phone] = fleet.dial(fleet.phones(1))
    old = accept(listener, phone)
    assert talk(phone, old)
    let_others_call(fleet, listener, 20_000 if trigger else 200)
    assert talk(phone, old)
    [new] = fleet.sockets("backend:0", 1, socket.AF_INET6, socket.SOCK_STREAM)
    assert talk(phone, moved(old, new)), "BROKEN: the moved connection hangs"
