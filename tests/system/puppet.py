"""A phone whose every packet a test writes, and sends through the balancer of its choice."""

import random
import time

from scapy.layers.inet import IP, TCP
from scapy.layers.inet6 import IPv6

PATIENCE_S = 8
RESEND_S = 0.25
STAMP_BITS = 14


def timestamp_of(segment):
    """The (value, echo) of a segment, or None."""
    return dict(segment[TCP].options).get("Timestamp")


def data_of(segment):
    return bytes(segment[TCP].payload)


class Puppet:
    """The client's half of TCP, as little as the tests need. Any RST fails the test, but see `is_stale`."""

    def __init__(self, wire, address, service, timestamps):
        self.wire = wire
        self.address = address
        self.service = service
        self.timestamps = timestamps
        self.ipv6 = ":" in address
        self.acks = set()
        self.start_again()

    def start_again(self):
        """Forgets the connection without a word, as when a NAT gives the address and port to another phone."""
        self.former_acks, self.acks = self.acks, set()
        self.seq = random.getrandbits(31)
        self.ack = 0
        self.echo = 0
        self.syn_seq = self.seq

    def ip(self, **fields):
        return (IPv6 if self.ipv6 else IP)(src=self.address, dst=self.service, **fields)

    def tcp(self, flags="A", data=b"", options=(), **fields):
        if self.timestamps:
            options = [("Timestamp", (int(time.monotonic() * 1000) % 2**32, self.echo)), *options]
        fields = {"seq": self.seq, "ack": self.ack, **fields}
        return TCP(sport=self.wire.PUPPET_PORT, dport=self.wire.port, flags=flags, window=65535,
                   options=list(options), **fields) / data

    def send(self, via, *arguments, **fields):
        self.wire.send(via, self.ip() / self.tcp(*arguments, **fields))

    def receive(self, seconds):
        """Yields the segments that arrive within that time."""
        for segment in self.wire.arrivals(self.address, seconds):
            if "R" in segment[TCP].flags:
                assert self.is_stale(segment[TCP]), f"the fleet reset the connection: {segment[TCP]!r}"
            else:
                yield segment

    def is_stale(self, reset):
        """Whether a RST answers a late ACK of the 5-tuple's previous connection, which the phone has forgotten."""
        return "A" not in reset.flags and reset.seq in self.former_acks

    def until(self, wanted, send=lambda: None):
        """Calls `send` again and again, as TCP would, until a segment is `wanted`."""
        for _ in range(int(PATIENCE_S / RESEND_S)):
            send()
            for segment in self.receive(RESEND_S):
                if wanted(segment):
                    return segment
        raise AssertionError(f"{self.address} did not get the segment that it was waiting for")

    def send_syn(self, via, options=(), data=b""):
        self.send(via, "S", data, [("MSS", 1440), ("SAckOK", b""), ("WScale", 7), *options], seq=self.syn_seq, ack=0)

    def syn(self, via, wanted=lambda segment: True, **contents):
        """Returns a SYN-ACK."""
        return self.until(lambda segment: "S" in segment[TCP].flags and wanted(segment),
                          lambda: self.send_syn(via, **contents))

    def believe(self, syn_ack):
        self.seq = self.syn_seq + 1
        self.take(syn_ack, 1)

    def take(self, segment, size):
        self.ack = (segment[TCP].seq + size) % 2**32
        self.acks.add(self.ack)
        if stamp := timestamp_of(segment):
            self.echo = stamp[0]

    def connect(self, via):
        """Returns the backend's name."""
        self.believe(self.syn(via))
        self.send(via)
        return self.ask(via)[0]

    def stamp(self):
        return self.echo % 2**STAMP_BITS

    def is_stamped(self):
        """Connects, and tells whether the low bits of the server's timestamp stand still."""
        self.connect(via=0)
        before = self.stamp()
        time.sleep(0.02)
        self.ask(via=0)
        return self.stamp() == before

    def next_data(self, send=lambda: None):
        return self.until(lambda segment: segment[TCP].seq == self.ack and data_of(segment), send)

    def ask(self, via, line="hello", send=None):
        """Returns the backend's name and its answer. `send(segment)` takes the place of sending the line plainly."""
        send = send or (lambda segment: self.wire.send(via, self.ip() / segment))
        data = line.encode() + b"\n"
        first = self.next_data(lambda: send(self.tcp("PA", data)))
        self.seq += len(data)
        return self.read_line(via, first)

    def read_line(self, via, segment):
        line = b""
        while True:
            line += data_of(segment)
            self.take(segment, len(data_of(segment)))
            self.send(via)
            if line.endswith(b"\n"):
                return tuple(line.decode().strip().split(" ", 1))
            segment = self.next_data()
