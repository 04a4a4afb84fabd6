"""N12. A server shuts down its sending half and goes on reading, while its phones hear nothing for 1.5 s. The gate
takes the repeated FINs for the end of those connections, and gives their places to others although they recover. In the
control the phones hear the first FIN."""

import time

from hosts import PHONES, ROUTER
from routed_kit import PORT, TRIGGER, A, fleet  # noqa: F401

SINK = f"""
import socket, threading
def serve(link):
    link.sendall(b"welcome\\n")
    for line in link.makefile():
        if line == "finish\\n":
            link.shutdown(socket.SHUT_WR)
        print(line, end="", flush=True)
listener = socket.create_server(("::", {PORT}), family=socket.AF_INET6, dualstack_ipv6=True)
while True:
    threading.Thread(target=serve, args=[listener.accept()[0]]).start()
"""


@TRIGGER
def test_a_cap_holds_through_a_short_outage(fleet, trigger):  # noqa: F811
    def welcomed():
        return [phone for phone, answer in fleet.dial(10, patience_s=2).items() if answer == "welcome"]

    fleet.start(backends=1)
    fleet.write("/mnt/sink.py", SINK)
    fleet.spawn(A, "python3 -S /mnt/sink.py")
    fleet.join(A, options="--max-connections 10")
    phones = welcomed()
    assert len(phones) == 10
    verdict = "drop" if trigger else "accept"
    fleet.sh(ROUTER, "nft 'table ip fade { chain out { type filter hook forward priority 0; "
                     f"ip daddr {PHONES} {verdict}; }}; }}'")
    for phone in phones:
        phone.sendall(b"finish\n")
    fleet.sh(ROUTER, "sleep 1.5; nft delete table ip fade")
    for phone in phones:
        phone.settimeout(10)
        assert phone.recv(1) == b""

    for phone in phones + welcomed():
        phone.sendall(b"still here\n")
    time.sleep(2)
    talking = fleet.read(f"/mnt/{A}/server.log").count("still here")
    assert talking == 10, f"BROKEN: under a cap of 10, the server reads from {talking} phones"
