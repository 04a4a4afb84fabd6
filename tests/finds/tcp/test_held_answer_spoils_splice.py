"""C1, C10. A backend's firewall hands its replies to a program in user space (NFQUEUE), which pauses for a moment. A
phone that repeats its first message meanwhile starts a second splice, and that takes the answer to the first one's SYN
for its own. The phone is connected and never accepted."""

import socket
import struct
import threading
import time

from clients_kit import TRIGGER, fates, own_wire  # noqa: F401
from conftest import eventually

NETLINK_NETFILTER = 12
PACKET, VERDICT, CONFIG = 0x300, 0x301, 0x302


def attribute(kind, value):
    return struct.pack("HH", 4 + len(value), kind) + value


def accept_all(wire):
    """Takes backend 0's queue 0, and lets each packet pass in order. Returns a lock that pauses it."""
    [queue] = wire.sockets("backend:0", 1, socket.AF_NETLINK, socket.SOCK_RAW, NETLINK_NETFILTER)
    over, pause = threading.Event(), threading.Lock()

    def tell(kind, attributes):
        queue.send(struct.pack("IHHII4x", 20 + len(attributes), kind, 1, 0, 0) + attributes)

    def serve():
        while not over.is_set():
            try:
                message = queue.recv(65536)
            except TimeoutError:
                continue
            if struct.unpack_from("H", message, 4) == (PACKET,):
                with pause:
                    tell(VERDICT, attribute(2, struct.pack(">I", 1) + message[24:28]))

    queue.settimeout(0.1)
    tell(CONFIG, attribute(1, b"\1\0\0\0") + attribute(2, struct.pack(">IB", 0, 1)) + bytes(3))
    thread = threading.Thread(target=serve)
    thread.start()
    wire.to_close.callback(thread.join)
    wire.to_close.callback(over.set)
    return pause


@TRIGGER
def test_phones_are_served_after_a_firewalls_program_has_paused(fleet, trigger):
    """In the control, the phones speak only after the pause."""
    fleet.activate(0)
    pause = accept_all(fleet)
    for tables in "iptables", "ip6tables":
        fleet.lab.sh("backend:0", f"{tables} -A OUTPUT -p tcp --sport $HOVER_PORT -j NFQUEUE")
    eventually(lambda: fleet.gate_metric(0, "accepting") == 1)
    phones = fleet.mixed_phones(2)
    with pause:
        for phone in fleet.dial(phones):
            phone.send(b"hello\n" if trigger else b"")
        time.sleep(0.4)
    time.sleep(0.5)
    for phone in phones:
        phone.send(b"" if trigger else b"hello\n")
    found = fates(phones, 20)
    assert found["answered"] == 8, f"BROKEN: 8 connected phones, 20 s after a pause of 0.4 s: {found}"
