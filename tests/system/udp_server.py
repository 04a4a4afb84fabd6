"""Answers each datagram with its node's name and the datagram. Arguments: the port, and the addresses.

One that starts with "burst" gets five such answers, which are sent as one, as QUIC servers send theirs.
"""

import os
import select
import socket
import struct
import sys

UDP_SEGMENT = 103

servers = []
for address in sys.argv[2:]:
    server = socket.socket(socket.AF_INET6 if ":" in address else socket.AF_INET, socket.SOCK_DGRAM)
    if ":" in address:
        server.setsockopt(socket.IPPROTO_IPV6, socket.IPV6_V6ONLY, 1)
    server.bind((address, int(sys.argv[1])))
    servers.append(server)
print("ready", flush=True)
while True:
    for server in select.select(servers, [], [])[0]:
        data, client = server.recvfrom(65535)
        reply = os.environ["HOVER_NODE"].encode() + b" " + data
        count = 5 if data.startswith(b"burst") else 1
        cuts = [(socket.IPPROTO_UDP, UDP_SEGMENT, struct.pack("H", len(reply)))] if count > 1 else []
        try:
            server.sendmsg([reply * count], cuts, 0, client)
        except OSError:  # As after an ICMP error.
            pass
