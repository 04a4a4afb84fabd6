"""C1, N1. A path to a backend loses large packets, so the balancer splits segments and gives the pieces new checksums.
It takes a segment for undamaged if its checksum equals its pseudo-header's sum, as one true checksum in 65,536 does.
If a bit of such a segment flips on the way, the server reads wrong bytes. In the control the segment's checksum is any
other."""

import socket
import time

from scapy.layers.inet import IP, TCP, in4_pseudoheader
from scapy.utils import checksum

from site_kit import BALANCER, TRIGGER, site  # noqa: F401
from hosts import IPV4, PHONES, ROUTER
from wire import ETH_P_ALL, packets_in

SIZE = 1000


@TRIGGER
def test_a_damaged_segment_is_not_read(site, trigger):  # noqa: F811
    site.start()
    site.sh(PHONES, "sysctl net.ipv4.tcp_timestamps=0")  # So the test can foresee a checksum.
    phone, server = site.both_ends(IPV4)
    server.settimeout(30)
    stream = server.makefile("rb")
    site.sh(ROUTER, "nft 'table ip hole { chain through { type filter hook forward priority 0; "
                    f"ip saddr {BALANCER} meta length > 700 drop; }}; }}'")
    for _ in range(50):
        phone.sendall(bytes(SIZE))
    assert stream.read(50 * SIZE) == bytes(50 * SIZE)

    # The phone's link flips the lowest bit of the digit in "pay 1", once, and leaves the checksum as it is.
    site.sh(ROUTER, "nft 'table ip noise { chain in { type filter hook forward priority 0; "
                    "@th,160,32 0x70617920 numgen inc mod 1000 == 0 @th,192,16 set 0x3020 counter; }; }'")
    [tap] = site.sockets(PHONES, [socket.AF_PACKET], socket.SOCK_DGRAM, socket.htons(ETH_P_ALL))
    phone.sendall(bytes(SIZE))
    assert stream.read(SIZE) == bytes(SIZE)
    time.sleep(0.1)
    last = [IP(packet) for packet in packets_in(tap) if len(packet) == 40 + SIZE][-1]
    last[TCP].seq, last[TCP].chksum = (last[TCP].seq + SIZE) % 2**32, 0
    pseudo = in4_pseudoheader(socket.IPPROTO_TCP, last, 20 + SIZE)
    wanted = (checksum(pseudo) ^ (0xffff if trigger else 0x1234)).to_bytes(2, "big")
    message = b"pay 1".ljust(SIZE - 2)
    message += checksum(pseudo + bytes(last[TCP])[:20] + message + wanted).to_bytes(2, "big")

    phone.sendall(message)
    read = stream.read(SIZE)
    assert "packets 1 " in site.sh(ROUTER, "nft list table ip noise")
    assert read == message, f"BROKEN: the phone sent {message[:5]}, and the server read {read[:5]}"
