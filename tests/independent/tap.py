"""Reads phones' segments, by the formats in docs/wire.md."""

import socket
import struct
from collections import namedtuple

SOL_PACKET, PACKET_STATISTICS, PACKET_IGNORE_OUTGOING = 263, 6, 23
EVERY_PROTOCOL, ETHERTYPES = 3, (0x0800, 0x86DD)
DATA_PORT = (6080).to_bytes(2, "big")
PHONES = (bytes([100, 64]), bytes.fromhex("20010db80001"))  # Floods and the lab's probes come from elsewhere.
FIN, SYN, RST, ACK = 0x01, 0x02, 0x04, 0x10
NO_OPERATION, TIMESTAMPS = 1, 8
LONGEST_CALL = 1 << 22  # In bytes from the phone.

Segment = namedtuple("Segment", "phone flags size sequence options ack window")


def arrivals():
    """A socket for every protocol gets a packet before any TC filter can take it away."""
    tap = socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM, socket.htons(EVERY_PROTOCOL))
    tap.setsockopt(SOL_PACKET, PACKET_IGNORE_OUTGOING, 1)
    tap.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 64 << 20)
    return tap


def follows(first, sequence):
    return (sequence - first) % 2**32 < LONGEST_CALL


def timestamps_in(options):
    """The value and the echo, or None."""
    while len(options) >= 10 and options[0]:
        if options[0] == TIMESTAMPS:
            return struct.unpack_from("!II", options, 2)
        options = options[1 if options[0] == NO_OPERATION else max(2, options[1]):]
    return None


def segment_of(packet, to_phone=False, phones=PHONES):
    """Returns None if this is not a segment of a phone whose address starts as one of `phones`."""
    if packet[0] >> 4 == 4:
        family, addresses, protocol = socket.AF_INET, (packet[12:16], packet[16:20]), packet[9]
        tcp, size = (packet[0] & 15) * 4, int.from_bytes(packet[2:4], "big")
    else:
        family, addresses, protocol = socket.AF_INET6, (packet[8:24], packet[24:40]), packet[6]
        tcp, size = 40, 40 + int.from_bytes(packet[4:6], "big")
    if protocol != socket.IPPROTO_TCP or not addresses[to_phone].startswith(phones):
        return None
    *ports, sequence, ack, words, flags, window = struct.unpack_from("!HHIIBBH", packet, tcp)
    payload = tcp + (words >> 4) * 4
    return Segment(f"{socket.inet_ntop(family, addresses[to_phone])} {ports[to_phone]}", flags, size - payload,
                   sequence, packet[tcp + 20:payload], ack, window)
