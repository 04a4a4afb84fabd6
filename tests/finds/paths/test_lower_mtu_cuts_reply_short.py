"""C1. A server writes a long reply and closes its socket, while its phone, which has no timestamps, goes unheard for
6 s. The operator lowers the MTU, and one of the phone's ACKs then arrives before the next retransmission. Linux
sends segments of the old size, and has them refused. Linux 6.18 then gives the socket up, and 7.3 only waits, so the
test looks for the refusals too. In the control the MTU stays as it is."""

import socket

from scapy.layers.inet import IP

from conftest import eventually
from hosts import BACKENDS, IPV4, PHONES, ROUTER
from site_kit import TRIGGER, site  # noqa: F401
from wire import ETH_P_ALL, packets_in

REPLY = bytes(range(256)) * 160


@TRIGGER
def test_a_closed_sockets_reply_arrives_whole(site, trigger):  # noqa: F811
    site.start()
    site.sh(PHONES, "sysctl net.ipv4.tcp_timestamps=0")
    phone, server = site.both_ends(IPV4)
    server.sendall(b"welcome")  # So it knows the round trip.
    assert phone.recv(7) == b"welcome"
    phone.shutdown(socket.SHUT_WR)
    assert server.recv(1) == b""
    [tap] = site.sockets(PHONES, [socket.AF_PACKET], socket.SOCK_DGRAM, socket.htons(ETH_P_ALL))
    [raw] = site.sockets(PHONES, [socket.AF_INET], socket.SOCK_RAW, socket.IPPROTO_RAW)
    site.sh(ROUTER, "nft 'table ip fade { chain in { type filter hook forward priority 0; "
                    f"ip saddr {PHONES} drop; }}; }}'")
    server.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 4 * len(REPLY))
    server.sendall(REPLY)
    server.close()
    eventually(lambda: "backoff:5" in site.sh(BACKENDS[0], "ss -Htni"), 30)
    if trigger:
        site.operate("settings --mtu 1400")
        eventually(lambda: int(site.sh(BACKENDS[0], "ip -o link show hover0").split()[4]) < 1400)

    site.sh(ROUTER, "nft delete table ip fade")
    late = IP([packet for packet in packets_in(tap) if packet[12:16] == socket.inet_aton(PHONES)][-1])
    del late.payload.chksum
    raw.sendto(bytes(late), (IPV4, 0))
    phone.settimeout(30)
    read = b""
    try:
        while more := phone.recv(len(REPLY)):
            read += more
    except OSError as error:
        print(error)
    assert read == REPLY, f"BROKEN: the phone got {len(read)} of {len(REPLY)} bytes"
    refused = int(site.sh(BACKENDS[0], "nstat -az IpFragFails").split()[-2])
    assert refused == 0, f"BROKEN: {refused} segments were refused as too long"
