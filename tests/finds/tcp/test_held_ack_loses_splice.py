"""C1. A backend's kernel answers every SYN with a cookie, and its firewall's program (NFQUEUE) pauses while it holds a
splice's last ACK. The phone repeats its first message, and the splice begins again and forgets the host's answer. The
ACK then opens a socket that has no splice, and the phone is reset."""

import socket
import struct
import threading
import time

from scapy.layers.inet import TCP

from clients_kit import TRIGGER, fates, own_wire  # noqa: F401
from conftest import eventually
from wire import decoded

NETLINK_NETFILTER = 12
PACKET, VERDICT, CONFIG = 0x300, 0x301, 0x302
PAYLOAD, FLAGS, MASK, LEAVES_CHECKSUMS = 10, 5, 4, 4
PORTS = range(3000, 3004)


def attribute(kind, value):
    return struct.pack("HH", 4 + len(value), kind) + value + bytes(-len(value) % 4)


def segment_in(message, at=20):
    size, kind = struct.unpack_from("HH", message, at)
    return decoded(message[at + 4:at + size])[TCP] if kind == PAYLOAD else segment_in(message, at + size + -size % 4)


def accept_all(wire, pause_s):
    """Takes backend 0's queue 0, and lets each packet pass in order. It pauses at the first ACK from each of PORTS."""
    [queue] = wire.sockets("backend:0", 1, socket.AF_NETLINK, socket.SOCK_RAW, NETLINK_NETFILTER)
    over, unseen = threading.Event(), set(PORTS)

    def tell(kind, attributes):
        queue.send(struct.pack("IHHII4x", 20 + len(attributes), kind, 1, 0, 0) + attributes)

    def serve():
        while not over.is_set():
            try:
                message = queue.recv(65536)
            except TimeoutError:
                continue
            if struct.unpack_from("H", message, 4) == (PACKET,):
                segment = segment_in(message)
                pauses = segment.flags.A and segment.sport in unseen
                unseen.discard(segment.sport if pauses else None)
                time.sleep(pause_s if pauses else 0.005)
                tell(VERDICT, attribute(2, struct.pack(">I", 1) + message[24:28]))

    queue.settimeout(0.1)
    tell(CONFIG, attribute(1, b"\1\0\0\0") + attribute(2, struct.pack(">IB", 1500, 2))
         + b"".join(attribute(kind, struct.pack(">I", LEAVES_CHECKSUMS)) for kind in (FLAGS, MASK)))
    thread = threading.Thread(target=serve)
    thread.start()
    wire.to_close.callback(thread.join)
    wire.to_close.callback(over.set)


@TRIGGER
def test_a_phone_outlives_a_pause_at_its_splices_last_ack(fleet, trigger):
    """In the control the program does not pause."""
    fleet.activate(0)
    accept_all(fleet, 0.5 if trigger else 0.005)
    fleet.lab.sh("backend:0", "sysctl net.ipv4.tcp_syncookies=2")
    for tables in "iptables", "ip6tables":
        fleet.lab.sh("backend:0", f"{tables} -A INPUT -p tcp --dport $HOVER_PORT -j NFQUEUE")
    eventually(lambda: fleet.gate_metric(0, "accepting") == 1)
    found = []
    for port, phone in zip(PORTS, fleet.mixed_phones(1)):
        phone.bind(("", port))
        fleet.dial([phone])[0].send(b"hello\n")
        found += [fate for fate, count in fates([phone], 12).items() if count]
    assert found == ["answered"] * 4, f"BROKEN: 4 connected phones: {found}"
