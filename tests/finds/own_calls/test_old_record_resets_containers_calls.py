"""N27. A container has called its host at a service's address. The port goes to another pool, and the container calls
it from the same port. The host took that call for the earlier one, and reset it."""

import socket
import struct

from boxes_kit import add_box, await_address
from conftest import eventually
from hosts import BACKENDS, IPV4, PHONES
from gate_kit import fate
from site_kit import PORT, site  # noqa: F401
from wire import Call

CHAT, MEDIA, _ = BACKENDS


def test_a_containers_call_outlives_the_return_of_its_hosts_address(site):  # noqa: F811
    def call():
        [caller] = site.sockets("box", [socket.AF_INET])
        caller.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        caller.bind(("", 4242))
        caller.settimeout(10)
        caller.connect((IPV4, 8443))
        return Call(caller)

    site.start()
    site.start_gate(CHAT, ports=[PORT, 8443])
    site.start_gate(MEDIA, ports=[8443])
    add_box(site, MEDIA)
    site.operate(f"service add media --ipv4 {IPV4} --ports 8443 --pool canary")
    site.operate(f"backend add {MEDIA} --pool canary --wait")
    first = call()
    assert first.backend == MEDIA
    socket.socket(fileno=first.connection.detach()).close()

    site.operate(f"backend add {CHAT} --wait")
    site.operate("service split media default=100 --force")
    eventually(lambda: site.calls(PHONES, [IPV4], 8443)[0].backend == CHAT)  # The balancer builds its table later.
    second = call()
    site.operate("service split media default=100 canary=0")
    await_address(site, MEDIA, True)
    assert (second.backend, fate(second)) == (CHAT, "works")
