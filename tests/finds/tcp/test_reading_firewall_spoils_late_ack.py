"""C1, C10, H4. A backend's firewall hands packets to a program that reads their bytes (NFQUEUE), as every intrusion
filter does. The segment that the gate makes of the host's late answer is still marked as lacking its checksum, so the
queue sums it again, and TCP drops it. In the control the program asks for no bytes."""

import socket
import struct
import threading
import time

import pytest

from clients_kit import TRIGGER, fates, own_wire  # noqa: F401
from conftest import eventually

NETLINK_NETFILTER = 12
PACKET, VERDICT, CONFIG = 0x300, 0x301, 0x302
COPY_META, COPY_PACKET = 1, 2
GREETED_PORT = 900


def attribute(kind, value):
    return struct.pack("HH", 4 + len(value), kind) + value


def accept_all(wire, mode):
    """Takes backend 0's queue 0, and lets each packet pass unchanged after 5 ms."""
    [queue] = wire.sockets("backend:0", 1, socket.AF_NETLINK, socket.SOCK_RAW, NETLINK_NETFILTER)
    over = threading.Event()

    def tell(kind, attributes):
        queue.send(struct.pack("IHHII4x", 20 + len(attributes), kind, 1, 0, 0) + attributes)

    def serve():
        while not over.is_set():
            try:
                message = queue.recv(65536)
            except TimeoutError:
                continue
            if struct.unpack_from("H", message, 4) == (PACKET,):
                time.sleep(0.005)
                tell(VERDICT, attribute(2, struct.pack(">I", 1) + message[24:28]))

    queue.settimeout(0.1)
    tell(CONFIG, attribute(1, b"\1\0\0\0") + attribute(2, struct.pack(">IB", 1500, mode)) + bytes(3))
    thread = threading.Thread(target=serve)
    thread.start()
    wire.to_close.callback(thread.join)
    wire.to_close.callback(over.set)


@TRIGGER
@pytest.mark.parametrize("cookies", [1, 2], ids=["kept", "cookies"])
def test_phones_are_greeted_behind_a_firewall_that_reads_packets(fleet, cookies, trigger):
    """The phones hear only the first SYN-ACK, so the gate's repeats of that cannot draw their ACKs again."""
    fleet.activate(0)
    accept_all(fleet, COPY_PACKET if trigger else COPY_META)
    fleet.lab.sh("backend:0", f"sysctl net.ipv4.tcp_syncookies={cookies}")
    for tables in "iptables", "ip6tables":
        fleet.lab.sh("backend:0", f"{tables} -A INPUT -p tcp --dport $HOVER_PORT -j NFQUEUE")
    eventually(lambda: fleet.gate_metric(0, "accepting") == 1)
    phones = fleet.mixed_phones(2)
    for number, phone in enumerate(phones):
        phone.bind(("", GREETED_PORT + number))
    for node in "phone", "phone-no-timestamps":
        fleet.lab.exec(node, "nft", "table inet once { chain in { type filter hook input priority 0; "
                       "tcp flags & syn != 0 ct mark 1 drop; tcp flags & syn != 0 ct mark set 1; }; }")
    found = fates(fleet.dial(phones), 15)
    damaged = fleet.counter("backend:0", "TcpInCsumErrors")
    assert found["answered"] == 8, f"BROKEN: 8 connected phones: {found}; the host saw {damaged} bad checksums"
