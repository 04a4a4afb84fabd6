"""B6, and "Calls from a backend" in docs/services.md. A rule turns a host's calls to the service, as kube-proxy's does,
and they go to the fleet because the host drains. The gate remembers only the latest 8,192 translations, closed or not.
So after that many short calls, an idle one hears nothing that its server sends. In the control there are 1,000."""

import time

from clients_kit import fates
from hosts import IPV4
from routed_kit import PORT, TRIGGER, A, B, fleet  # noqa: F401

ALIAS, CALLS = "10.96.0.10", 10
SHORT_CALLS = """
import socket, sys
for _ in range(int(sys.argv[1])):
    with socket.create_connection((sys.argv[2], int(sys.argv[3])), 20) as call:
        call.sendall(b"?\\n")
        call.recv(99)
"""


@TRIGGER
def test_an_idle_call_hears_its_server_after_many_short_ones(fleet, trigger):  # noqa: F811
    fleet.start(backends=2)
    for host in A, B:
        fleet.echo(host)
    fleet.sh(A, f"""nft 'table ip alias {{ chain own {{ type nat hook output priority -100;
        ip daddr {ALIAS} dnat to {IPV4}; }}; }}'
        sysctl net.ipv4.ip_local_port_range='20000 60000'""")
    fleet.join(A, B)
    fleet.say(f"backend drain {A}")
    time.sleep(1)
    calls = fleet.dial(CALLS, ALIAS, host=A)
    assert set(calls.values()) == {B}
    fleet.write("/mnt/short.py", SHORT_CALLS)
    time.sleep(0.5)  # For the last ACKs.
    fleet.sh(A, f"python3 -S /mnt/short.py {18_000 if trigger else 1_000} {ALIAS} {PORT}")
    fleet.stop(B, "server")  # Its FINs stand for any word that the server speaks first.
    found = fates(list(calls), 4)
    assert found["silent"] == 0, f"BROKEN: 4 s after their server closed them, the idle calls are {found}"
