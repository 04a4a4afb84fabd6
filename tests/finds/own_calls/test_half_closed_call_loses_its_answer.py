"""B6, and "Calls from a backend" in docs/services.md. A rule turns a draining host's calls to the service. One that has
sent its request and shut its side counts as closing, so short calls push it out of the gate's record of translations.
It sends nothing more, and never gets its answer. In the control there are only 1,000 short calls."""

import socket
import time

from clients_kit import fates
from hosts import IPV4
from routed_kit import PORT, TRIGGER, A, B, fleet  # noqa: F401

ALIAS, SLOW_PORT, CALLS = "10.96.0.10", PORT + 1, 10
SHORT_CALLS = """
import socket, sys
for _ in range(int(sys.argv[1])):
    with socket.create_connection((sys.argv[2], int(sys.argv[3])), 20) as call:
        call.sendall(b"?\\n")
        call.recv(99)
"""


@TRIGGER
def test_a_half_closed_call_gets_its_answer_after_many_short_ones(fleet, trigger):  # noqa: F811
    fleet.start(backends=2, ports=(PORT, SLOW_PORT))
    for host in A, B:
        fleet.echo(host)
        fleet.echo(host, SLOW_PORT, name="slow")
    fleet.sh(A, f"""nft 'table ip alias {{ chain own {{ type nat hook output priority -100;
        ip daddr {ALIAS} dnat to {IPV4}; }}; }}'
        sysctl net.ipv4.ip_local_port_range='20000 60000'""")
    fleet.join(A, B)
    fleet.say(f"backend drain {A}")
    time.sleep(1)
    calls = fleet.dial(CALLS, ALIAS, SLOW_PORT, host=A)
    assert set(calls.values()) == {B}
    fleet.sh(B, "kill -STOP $(cat /run/slow.pid)")
    fleet.write("/mnt/short.py", SHORT_CALLS)
    # Which entries Linux keeps is partly chance, so each call is shut at another time.
    for call in calls:
        call.sendall(b"?\n")
        call.shutdown(socket.SHUT_WR)
        fleet.sh(A, f"python3 -S /mnt/short.py {2_500 if trigger else 100} {ALIAS} {PORT}")
    fleet.sh(B, "kill -CONT $(cat /run/slow.pid)")
    found = fates(list(calls), 4)
    assert found["answered"] == CALLS, f"BROKEN: 4 s after their server answered, the calls are {found}"
