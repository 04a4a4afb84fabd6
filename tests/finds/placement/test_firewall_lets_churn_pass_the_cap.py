"""N12. Behind a firewall, a phone's ACK and its first bytes can each make a socket, on two cores. The kernel closes the
loser's at once. The gate took that for the connection's end, and so gave its place under the cap back twice."""

import collections
import socket
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from hosts import BACKENDS, IPV4, IPV6, PHONES
from move_kit import FIREWALL
from site_kit import PORT, site  # noqa: F401

CAPPED, OTHER, _ = BACKENDS
CAP = 20

# It answers each line with the number of sockets that it holds. The gate's own calls say nothing, and do not count.
SERVER = f"""
import select, socket
listener = socket.create_server(("::", {PORT}), family=socket.AF_INET6, dualstack_ipv6=True, backlog=1024)
watched, held = {{listener}}, set()
while True:
    for ready in select.select(watched, [], [])[0]:
        if ready is listener:
            watched.add(listener.accept()[0])
        elif ready.recv(99):
            held.add(ready)
            ready.send(b"holds %d" % len(held))
        else:
            watched.remove(ready), held.discard(ready), ready.close()
"""


def test_a_cap_holds_behind_a_firewall_while_phones_come_and_go(site, tmp_path):  # noqa: F811
    site.start()
    (tmp_path / "server.py").write_text(SERVER)
    site.sh(CAPPED, f"{FIREWALL}; {sys.executable} -S {tmp_path}/server.py > /run/server.log 2>&1 &")
    site.start_gate(CAPPED, ports=[])
    site.start_gate(OTHER)
    site.operate(f"backend add {CAPPED} --max-connections {CAP} --wait")
    site.operate(f"backend add {OTHER} --wait")

    def call(phone):
        with phone:
            phone.settimeout(20)
            phone.connect((IPV4 if phone.family == socket.AF_INET else IPV6, PORT))
            phone.send(b"hello\n")
            word, *rest = phone.recv(99).split()
            time.sleep(0.05 if word == b"holds" else 0.01)
            return int(rest[0]) if word == b"holds" else 0

    held = collections.Counter()
    with ThreadPoolExecutor(60) as callers:
        for _ in range(5):
            held.update(callers.map(call, site.sockets(PHONES, [socket.AF_INET, socket.AF_INET6] * 450)))
    print("HELD", max(held), sum(held.values()) - held[0])
    assert CAP // 2 < max(held) <= CAP, f"BROKEN: {sorted(held.items())}"
