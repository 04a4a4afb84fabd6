"""Acts out a QUIC server that writes its backend's number in bytes 1 and 2 of its IDs. Argument: the port."""

import os
import socket
import sys

number = int(os.environ["HOVER_NODE"].split(":")[1]).to_bytes(2, "big")
server = socket.socket(socket.AF_INET6, socket.SOCK_DGRAM)
server.bind(("::", int(sys.argv[1])))
while True:
    data, client = server.recvfrom(65535)
    header = b"\xc0\0\0\0\1\0\x08\0" + number + os.urandom(5) if data[0] & 0x80 else b"\x40" + bytes(7) + number
    server.sendto(header + bytes(30), client)
