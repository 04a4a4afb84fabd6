"""C1, C10. A server whose listener is bound to a device (SO_BINDTODEVICE) writes a reply and closes its socket, while
its phone hears nothing for 1.5 s. The gate takes that socket for one that has yet to learn of a lower MTU, and drops
every ACK from then on, so the reply never arrives whole. In the control the listener is not bound."""

import contextlib

from routed_kit import PORT, TRIGGER, A, fleet  # noqa: F401
from hosts import IPV4, IPV6, PHONES, ROUTER, ipv6_of

SIZE = 100_000
SERVER = f"""
import socket, sys, threading, time
def serve(link):
    with link:
        link.sendall(b"welcome\\n")
        if link.recv(9):
            time.sleep(1)
            link.sendall(bytes({SIZE}))
listener = socket.socket(socket.AF_INET6)
listener.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, {2 * SIZE})
if sys.argv[1] == "True":
    listener.setsockopt(socket.SOL_SOCKET, socket.SO_BINDTODEVICE, b"eth0")
listener.bind(("::", {PORT}))
listener.listen()
while True:
    threading.Thread(target=serve, args=[listener.accept()[0]]).start()
"""


def count_bytes(phone):
    count = 0
    with contextlib.suppress(OSError):
        while more := phone.recv(SIZE):
            count += len(more)
    return count


@TRIGGER
def test_a_reply_outlasts_a_short_outage(fleet, trigger):  # noqa: F811
    fleet.start(backends=1)
    fleet.write("/mnt/server.py", SERVER)
    fleet.spawn(A, f"python3 -S /mnt/server.py {trigger}")
    fleet.join(A)
    calls = fleet.dial(1, IPV4) | fleet.dial(1, IPV6)
    assert list(calls.values()) == ["welcome"] * 2
    fleet.sh(ROUTER, f"""nft 'table inet fade {{ chain out {{ type filter hook forward priority 0;
        ip daddr {PHONES} drop; ip6 daddr {ipv6_of(PHONES)} drop; }}; }}'
        sleep 2.5; nft delete table inet fade""")
    for phone in calls:
        phone.settimeout(10)
    counts = [count_bytes(phone) for phone in calls]
    assert counts == [SIZE] * 2, f"BROKEN: the phones got {counts} bytes of {SIZE}"
