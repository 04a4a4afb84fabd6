"""C1, C10. A firewall's program (NFQUEUE) is slow, so a phone's repeat puts a second SYN of its splice in the queue.
The host answers the first with a cookie and keeps a half-open socket for the second, as it does when its SYN queue
overflows and then has room. That socket refuses the cookie, so the gate must go on with the second answer."""

import socket
import struct
import threading

import pytest
from scapy.layers.inet import TCP

from clients_kit import TRIGGER, Echo, fates, own_wire, take_port  # noqa: F401
from conftest import eventually
from wire import decoded

NETLINK_NETFILTER = 12
PACKET, VERDICT, CONFIG = 0x300, 0x301, 0x302
PAYLOAD = 10


def attribute(kind, value):
    return struct.pack("HH", 4 + len(value), kind) + value + bytes(-len(value) % 4)


def segment_in(message, at=20):
    size, kind = struct.unpack_from("HH", message, at)
    return decoded(message[at + 4:at + size])[TCP] if kind == PAYLOAD else segment_in(message, at + size + -size % 4)


class Program:
    """Takes backend 0's queue 0, and lets every packet pass in order. Those from `slow_port` wait in `held`."""

    def __init__(self, wire):
        [self.queue] = wire.sockets("backend:0", 1, socket.AF_NETLINK, socket.SOCK_RAW, NETLINK_NETFILTER)
        self.queue.settimeout(0.1)
        self.slow_port, self.held, self.lock, self.over = None, [], threading.Lock(), threading.Event()
        self.tell(CONFIG, attribute(1, b"\1\0\0\0") + attribute(2, struct.pack(">IB", 1500, 2)))
        thread = threading.Thread(target=self.serve)
        thread.start()
        wire.to_close.callback(thread.join)
        wire.to_close.callback(self.over.set)

    def tell(self, kind, attributes):
        self.queue.send(struct.pack("IHHII4x", 20 + len(attributes), kind, 1, 0, 0) + attributes)

    def accept(self, message):
        self.tell(VERDICT, attribute(2, struct.pack(">I", 1) + message[24:28]))

    def serve(self):
        while not self.over.is_set():
            try:
                message = self.queue.recv(65536)
            except TimeoutError:
                continue
            if struct.unpack_from("H", message, 4) == (PACKET,):
                with self.lock:
                    (self.held.append if segment_in(message).sport == self.slow_port else self.accept)(message)

    def catch_up(self):
        with self.lock:
            self.slow_port = None
            while self.held:
                self.accept(self.held.pop(0))


@TRIGGER
@pytest.mark.parametrize("device", [None, b"eth0"], ids=["unbound", "bound"])
def test_a_phone_is_served_though_its_splice_draws_a_cookie_and_then_a_socket(fleet, device, trigger):
    """The sysctl stands for the overflow. In the control both SYNs draw a cookie. The lab's eth0 has no IPv6 route."""
    fleet.activate(0)
    if device:
        Echo(fleet, *take_port(fleet, [(socket.SOL_SOCKET, socket.SO_BINDTODEVICE, device)]))
    program = Program(fleet)
    for tables in "iptables", "ip6tables":
        fleet.lab.sh("backend:0", f"{tables} -A INPUT -p tcp --dport $HOVER_PORT -j NFQUEUE")
    eventually(lambda: fleet.gate_metric(0, "accepting") == 1)
    phones = fleet.phones(2) + fleet.phones(2, timestamps=False) if device else fleet.mixed_phones(1)
    for port, phone in enumerate(phones, 3000):
        fleet.lab.sh("backend:0", "sysctl net.ipv4.tcp_syncookies=2")
        program.slow_port = port
        phone.bind(("", port))
        fleet.dial([phone])[0].send(b"hello\n")
        eventually(lambda: len(program.held) >= 2)
        # The phone's later repeats would begin the splice again.
        with fleet.losing(sent=f"tcp sport {port}"):
            program.accept(program.held.pop(0))
            eventually(lambda: any(segment_in(message).flags.A for message in program.held))
            fleet.lab.sh("backend:0", f"sysctl net.ipv4.tcp_syncookies={1 if trigger else 2}")
            program.catch_up()
    found = fates(phones, 25)
    assert found["answered"] == 4, f"BROKEN: 25 s after the firewall caught up, 4 connected phones: {found}"
