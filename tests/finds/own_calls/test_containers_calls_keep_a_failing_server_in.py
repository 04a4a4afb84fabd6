"""N4. One backend's container makes more calls to the service than the phones do. Its gate counts them as phones that
it has served, so every other backend seems to be behind, and none is named. A server that hangs up on everyone then
keeps its share. In the control the host makes those calls itself."""

import collections
import time

from boxes_kit import add_box
from routed_kit import TRIGGER, A, B, C, D, fleet  # noqa: F401

HANGS_UP = """
import socket
listener = socket.create_server(("::", 5222), family=socket.AF_INET6, dualstack_ipv6=True)
for _ in range(100_000):
    listener.accept()[0].close()
"""


@TRIGGER
def test_a_server_that_hangs_up_is_left_out(fleet, trigger):  # noqa: F811
    fleet.start(backends=4)
    add_box(fleet, A)
    for host in A, B, C, D:
        fleet.echo(host)
    fleet.join(A, B, C, D)
    fleet.write("/mnt/hangs_up.py", HANGS_UP)

    def call_for(seconds):
        found, end = collections.Counter(), time.monotonic() + seconds
        while time.monotonic() < end:
            calls = fleet.dial(30, host="box" if trigger else A), fleet.dial(10)
            found.update(calls[1].values())
            time.sleep(0.4)
            for phone in [*calls[0], *calls[1]]:
                phone.close()
        return found

    call_for(15)
    fleet.stop(D, "server")
    fleet.spawn(D, "python3 -S /mnt/hangs_up.py")
    call_for(15)
    found = call_for(20)
    failed = found["closed"] + found["reset"]
    assert failed < 0.15 * found.total(), f"BROKEN: 15 s after it began to fail, the phones are {dict(found)}"
