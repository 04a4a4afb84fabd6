"""Watches a backend from both sides of its gate: what reaches its card, and what its kernel's TCP is given."""

import os
import socket
import struct
from collections import defaultdict
from pathlib import Path

from . import capture
from .diary import wall_clock_lead
from .tap import DATA_PORT, ETHERTYPES, EVERY_PROTOCOL, PACKET_STATISTICS, PHONES, SOL_PACKET, SYN, follows, segment_of
from .trace import SERVICE, key_of

SO_RCVBUFFORCE, SO_TIMESTAMPNS, SO_MEMINFO = 33, 35, 55
TUNNEL, LABEL = 28, 12

# Classic BPF that keeps what arrives, and of what leaves, only a SYN in a router's tunnel.
ARRIVALS_AND_OFFERS = [
    (0x20, 0, 0, 0xFFFFF004), (0x15, 0, 6, socket.PACKET_OUTGOING), (0x30, 0, 0, TUNNEL), (0x15, 0, 2, 0x45),
    (0x30, 0, 0, TUNNEL + 33), (0x05, 0, 0, 1), (0x30, 0, 0, TUNNEL + 53), (0x45, 0, 1, SYN), (0x06, 0, 0, 160),
    (0x06, 0, 0, 0)]


def timed(tap):
    tap.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 64 << 20)
    tap.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMPNS, 1)
    tap.setblocking(False)
    return tap


def waiting(tap):
    """Yields the kernel's time, so that a paused reader does not make a packet late; its start, length and source."""
    head = bytearray(160)
    for _ in range(4000):
        try:
            length, extras, _, source = tap.recvmsg_into([head], 64, socket.MSG_TRUNC)
        except BlockingIOError:
            return
        seconds, nanoseconds = struct.unpack("qq", extras[0][2])
        yield seconds + nanoseconds / 1e9, bytes(head[:length]), length, source


class HostTap:
    """Records the set that each balancer forwards by, SYNs, SYN-ACKs, and all else but the calls of `known` phones."""

    def __init__(self, folder, name, diary, known):
        self.diary, self.known = diary, known
        self.last_noted, self.first_numbers, self.offers, self.unanswered = {}, defaultdict(list), set(), set()
        self.card = timed(socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM, socket.htons(EVERY_PROTOCOL)))
        capture.attach(self.card, ARRIVALS_AND_OFFERS)
        # A raw socket gets a copy of each segment that has passed the gate and the firewall.
        self.kernel = [timed(socket.socket(family, socket.SOCK_RAW, socket.IPPROTO_TCP))
                       for family in (socket.AF_INET, socket.AF_INET6)]
        self.frames = Path(folder, f"{name}+kernel.frames").open("wb")
        self.service = socket.inet_pton(socket.AF_INET6, os.environ["HOVER_VIP6"])
        self.dropped = 0

    def note_misses(self):
        dropped = sum(struct.unpack("32xI", tap.getsockopt(socket.SOL_SOCKET, SO_MEMINFO, 36))[0]
                      for tap in self.kernel)
        missed = struct.unpack("II", self.card.getsockopt(SOL_PACKET, PACKET_STATISTICS, 8))[1] + dropped - self.dropped
        self.dropped = dropped
        if missed:
            self.diary.write("missed", missed)

    def read(self):
        lead = wall_clock_lead()
        self.note_misses()
        for at, packet, _, (_, ethertype, kind, *_) in waiting(self.card):
            if ethertype in ETHERTYPES and packet[0] == 0x45 and packet[9] == socket.IPPROTO_UDP:
                (self.note_offer if kind == socket.PACKET_OUTGOING else self.note_arrival)(packet, at - lead)
        for tap in self.kernel:
            for at, packet, length, source in waiting(tap):
                if tap.family == socket.AF_INET6:  # It is given no IP header.
                    packet = struct.pack("!B3xHBx16s16s", 0x60, length, socket.IPPROTO_TCP,
                                         socket.inet_pton(socket.AF_INET6, source[0]), self.service) + packet
                if segment := segment_of(packet):
                    self.frames.write(capture.frame(at + 2e-6, packet))  # The card's copy has the same time.
                    self.note_segment("kernel", segment, at - lead)
        self.frames.flush()

    def note_offer(self, packet, at):
        if packet[22:24] != DATA_PORT or packet[TUNNEL] < 0x40 or not (
                segment := segment_of(packet[TUNNEL:], to_phone=True, phones=b"")):
            return
        real = key_of(segment.phone).startswith(PHONES)
        offer = (segment.phone, segment.ack, real and segment.sequence)
        if real and offer not in self.offers and segment.phone in self.unanswered:  # A repeat may have a new cookie.
            self.first_numbers[segment.phone].append(first := (segment.ack - 1) % 2**32)
            self.diary.write("offered", segment.phone, first, at=at)
        elif not real and offer in self.offers and not key_of(segment.phone).startswith(SERVICE):
            self.diary.write("repeated", at=at)
        self.offers.add(offer)
        self.unanswered.discard(segment.phone)

    def note_arrival(self, packet, at):
        if packet[22:24] != DATA_PORT or packet[TUNNEL] != 2:  # Polls come to this port too.
            return
        sender = (socket.inet_ntoa(packet[12:16]), int.from_bytes(packet[36:40], "big"))
        if at - self.last_noted.get(sender, 0) > 0.1:
            self.last_noted[sender] = at
            self.diary.write("forwarded", *sender, at=at)
        segment = segment_of(packet[TUNNEL + LABEL:])
        if segment and at - self.last_noted.get(sender[0], 0) > 0.1:  # The lab's probes are no phone's.
            self.last_noted[sender[0]] = at
            self.diary.write("carried", sender[0], at=at)
        if segment and key_of(segment.phone).startswith(SERVICE):  # A gate's probe of its reply path has come back.
            return
        if segment and segment.flags & SYN:
            self.unanswered.add(segment.phone)
            self.diary.write("steered", sender[0], at=at)
        elif segment:
            self.note_segment("host", segment, at)

    def note_segment(self, depth, segment, at):
        phone, flags, size, sequence, *_ = segment
        if not flags & SYN and (phone not in self.known
                                or not any(follows(first, sequence) for first in self.first_numbers[phone])):
            self.diary.write("foreign", phone, depth, flags, size, sequence, at=at)
