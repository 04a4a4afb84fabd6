"""N12, A14. The phones of a full backend vanish, and its server's writes time out. The gate notes no end for a socket
that was timing out, so the empty backend stays full until the next census. In the control the phones hang up."""

import time

from conftest import eventually
from hosts import PHONES, ROUTER
from routed_kit import PORT, TRIGGER, A, fleet  # noqa: F401

SERVER = f"""
import contextlib, socket, threading, time
def serve(link):
    link.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, 1000)
    with link, contextlib.suppress(OSError):
        for _ in range(600):
            link.sendall(b"news\\n")
            time.sleep(0.2)
listener = socket.create_server(("::", {PORT}), family=socket.AF_INET6, dualstack_ipv6=True)
while True:
    threading.Thread(target=serve, args=[listener.accept()[0]]).start()
"""


@TRIGGER
def test_an_empty_backend_takes_new_phones(fleet, trigger):  # noqa: F811
    fleet.start(backends=1)
    fleet.write("/mnt/server.py", SERVER)
    fleet.spawn(A, "python3 -S /mnt/server.py")
    fleet.join(A, options="--max-connections 10")
    for _ in range(3):  # A census may come in one of the two gaps.
        phones = fleet.dial(10, patience_s=2.5)
        served = sum(answer.startswith("news") for answer in phones.values())
        assert served == 10, f"BROKEN: with no socket open, {served} of 10 were served: {fleet.members()[A]}"
        if trigger:
            fleet.sh(ROUTER, "nft 'table ip fade { chain out { type filter hook forward priority 0; "
                             f"ip saddr {PHONES} drop; }}; }}'")
        for phone in phones:
            phone.close()
        eventually(lambda: not fleet.sh(A, f"ss -Htn sport = {PORT} dst {PHONES}"))
        fleet.sh(ROUTER, "nft flush ruleset")
        time.sleep(0.5)
