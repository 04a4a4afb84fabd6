"""N12, A14: a connection stops counting once its server has shut down its sending half, so the cap does not hold.

The server is a log sink: it greets, calls shutdown(SHUT_WR), and goes on reading. Under a cap of 10 it gets all 40
clients and reads from them all, while `backend list` shows no connection. In the control, it keeps both halves open.
"""

import contextlib
import time

from routed_kit import TRIGGER, A, fleet  # noqa: F401

SINK = """
import socket, sys, threading
def serve(link):
    link.sendall(b"welcome\\n")
    if sys.argv[1] == "True":
        link.shutdown(socket.SHUT_WR)
    for line in link.makefile():
        print(line, end="", flush=True)
listener = socket.create_server(("::", 5222), family=socket.AF_INET6, dualstack_ipv6=True)
while True:
    threading.Thread(target=serve, args=[listener.accept()[0]]).start()
"""


@TRIGGER
def test_a_cap_holds_for_a_server_that_only_reads(fleet, trigger):  # noqa: F811
    fleet.start(backends=1)
    fleet.write("/mnt/sink.py", SINK)
    fleet.spawn(A, f"python3 -S /mnt/sink.py {trigger}")
    fleet.join(A, options="--max-connections 10")
    calls = {}
    for _ in range(40):
        calls |= fleet.dial(1, patience_s=0.3)
        time.sleep(0.05)
    for phone in (phone for phone, answer in calls.items() if answer == "welcome"):
        with contextlib.suppress(OSError):
            phone.sendall(b"still here\n")
    time.sleep(2)
    talking = fleet.read(f"/mnt/{A}/server.log").count("still here")
    assert (talking, fleet.members()[A]["connections"]) == (10, 10)
