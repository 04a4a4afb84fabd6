"""Counts the clients that are served behind a limit of 100 SYNs a second, among ten times as many fakes."""

import contextlib
import socket
import threading
import time
from typing import Any

from scapy.layers.inet import IP, TCP

from hosts import BACKENDS, IPV4, PHONES, ROUTER
from site_kit import PORT, site  # noqa: F401
from wire import Call

HOST = BACKENDS[0]
LIMIT = """nft 'table ip f { chain in { type filter hook input priority 0; ct state established accept; iif lo accept;
    ip saddr != 10.0.0.0/8 tcp flags syn limit rate over 100/second burst 20 packets drop; }; }'"""


def test_fakes_and_a_limit(site: Any) -> None:  # noqa: F811
    site.start()
    site.sh(HOST, LIMIT)
    site.start_gate(HOST)
    site.operate(f"backend add {HOST} --wait")
    site.sh(ROUTER, "ip route add blackhole 198.18.0.0/15")
    [raw] = site.sockets(PHONES, [socket.AF_INET], socket.SOCK_RAW, socket.IPPROTO_RAW)
    fakes = [bytes(IP(src=f"198.18.{n >> 8}.{n & 255}", dst=IPV4) / TCP(sport=4000, dport=PORT, seq=n))
             for n in range(4000)]

    def flood() -> None:
        for number, fake in enumerate(fakes):
            raw.sendto(fake, (IPV4, 0))
            if number % 10 == 0:
                time.sleep(0.01)

    flooder = threading.Thread(target=flood)
    flooder.start()
    time.sleep(1)
    served = []
    for phone in site.sockets(PHONES, [socket.AF_INET] * 20):
        phone.settimeout(0.1)
        with contextlib.suppress(OSError):
            phone.connect((IPV4, PORT))
            served.append(Call(phone))
    flooder.join()
    print(len(served), "of 20")
