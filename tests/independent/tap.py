"""Watches the packets that arrive at a backend's host, by the formats in docs/wire.md."""

import socket
import statistics
import struct
import time
from collections import defaultdict, namedtuple

SO_TIMESTAMPNS = 35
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


class Tap:
    """Records the set that each balancer forwards by, SYNs, and all else but the calls of `known` phones."""

    def __init__(self, diary, known):
        self.diary, self.known = diary, known
        self.last_noted, self.first_numbers = {}, defaultdict(list)
        self.socket = arrivals()
        self.socket.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMPNS, 1)
        self.socket.setblocking(False)

    def read(self):
        """The kernel's times are used, so a paused or slow reader does not make a packet look late."""
        to_monotonic = statistics.median(time.time() - time.monotonic() for _ in range(3))
        if missed := struct.unpack("II", self.socket.getsockopt(SOL_PACKET, PACKET_STATISTICS, 8))[1]:
            self.diary.write("missed", missed)
        for _ in range(4000):
            try:
                packet, extras, _, (device, ethertype, *_) = self.socket.recvmsg(160, 64)
            except BlockingIOError:
                break
            seconds, nanoseconds = struct.unpack("qq", extras[0][2])
            if ethertype in ETHERTYPES:
                self.examine(device, packet, seconds + nanoseconds / 1e9 - to_monotonic)

    def examine(self, device, packet, at):
        if device == "hover0":
            self.note_segment("kernel", packet, at)
        elif packet[0] == 0x45 and packet[9] == socket.IPPROTO_UDP and packet[22:24] == DATA_PORT:
            sender = (socket.inet_ntoa(packet[12:16]), int.from_bytes(packet[36:40], "big"))
            if at - self.last_noted.get(sender, 0) > 0.1:
                self.last_noted[sender] = at
                self.diary.write("forwarded", *sender, at=at)
            self.note_segment("host", packet[40:], at, sender[0])

    def note_segment(self, depth, packet, at, balancer=None):
        if segment := segment_of(packet):
            phone, flags, size, sequence, *_ = segment
            if depth == "kernel" and not sequence and (flags & SYN or not flags):
                self.diary.write("probed", phone, at=at)  # By a gate that has just started, and not by the phone.
            elif depth == "kernel" and (flags, size) == (FIN | ACK, 0) and (
                    sequence + 2) % 2**32 in self.first_numbers[phone]:
                self.diary.write("probed", phone, at=at)  # By a gate that revives this kernel's own handshake.
            elif flags & SYN and depth == "kernel":
                self.first_numbers[phone].append(sequence)
                self.diary.write("offered", phone, sequence, at=at)
            elif flags & SYN:
                self.diary.write("steered", balancer, at=at)
            elif phone not in self.known or not any(follows(first, sequence) for first in self.first_numbers[phone]):
                self.diary.write("foreign", phone, depth, flags, size, sequence, at=at)
