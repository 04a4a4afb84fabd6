"""N25, N27. A host makes short calls to its own server, at an address that two services share. A split then gives the
port to another pool. The filter on the loopback takes each TIME_WAIT for the far end of an open call, so new calls that
reuse a port still reach the old pool's server. In the control the host makes no calls before the split."""

import collections
import time

from hosts import IPV4, IPV6
from routed_kit import PORT, TRIGGER, A, B, fleet  # noqa: F401

SERVER = f"""
import socket, sys
listener = socket.create_server(("::", {PORT}), family=socket.AF_INET6, dualstack_ipv6=True)
while True:
    with listener.accept()[0] as link:
        if link.recv(9):
            link.sendall(sys.argv[1].encode())
"""

CALLER = f"""
import socket
for address in ["{IPV4}", "{IPV6}"] * 2000:
    with socket.create_connection((address, {PORT}), 10) as link:
        link.sendall(b"?")
        print(link.makefile().read())
"""


@TRIGGER
def test_new_calls_follow_a_split(fleet, trigger):  # noqa: F811
    def calls():
        return dict(collections.Counter(fleet.sh(A, "python3 -S /mnt/caller.py").split()))

    fleet.start(backends=2)
    fleet.write("/mnt/server.py", SERVER)
    fleet.write("/mnt/caller.py", CALLER)
    for host in A, B:
        fleet.spawn(host, f"python3 -S /mnt/server.py {host}")
    fleet.echo(B, 8443, name="media")
    fleet.join(A)
    fleet.say(f"backend add {B} --pool green")
    fleet.say(f"service add media --ipv4 {IPV4} --ipv6 {IPV6} --ports 8443 --pool green")
    fleet.say("service split default default=100 green=0")
    fleet.say(f"backend undrain {B} --wait")
    if trigger:
        assert calls() == {A: 4000}
    fleet.say("service split default green=100")
    time.sleep(3)
    found = calls()
    assert found == {B: 4000}, f"BROKEN: after the port went to the pool of {B}, new calls reached {found}"
