"""Moves a connection to a new socket with TCP_REPAIR, as CRIU does."""

import contextlib
import socket
import struct
import threading
from queue import Empty, Queue

from clients_kit import TCP_QUEUE_SEQ, TCP_REPAIR, TCP_REPAIR_QUEUE, vanish
from conftest import eventually

FIREWALL = "nft 'table inet host { chain in { type filter hook input priority 0; ct state established accept; }; }'"
TCP_REPAIR_OPTIONS, TCP_TIMESTAMP, TCP_REPAIR_WINDOW = 22, 24, 29
QUEUES = 1, 2


def moved(old, new):
    def put(connection, option, value):
        connection.setsockopt(socket.IPPROTO_TCP, option, value)

    def get(option, size=4):
        return old.getsockopt(socket.IPPROTO_TCP, option, size)

    eventually(lambda: get(socket.TCP_INFO, 28)[24:] == bytes(4))  # Nothing is unacknowledged.
    put(old, TCP_REPAIR, 1)
    put(new, TCP_REPAIR, 1)
    for queue in QUEUES:
        put(old, TCP_REPAIR_QUEUE, queue)
        put(new, TCP_REPAIR_QUEUE, queue)
        put(new, TCP_QUEUE_SEQ, get(TCP_QUEUE_SEQ))
    agreed, scales = get(socket.TCP_INFO, 8)[5:7]
    options = [(2, 1200), (3, scales % 16 | scales >> 4 << 16), (4, 0)] + [(8, 0)] * (agreed & 1)
    window, clock, own, phone = get(TCP_REPAIR_WINDOW, 20), get(TCP_TIMESTAMP), old.getsockname(), old.getpeername()
    vanish(old)
    new.bind(own)
    new.connect(phone)
    put(new, TCP_REPAIR_OPTIONS, b"".join(struct.pack("II", *option) for option in options))
    put(new, TCP_TIMESTAMP, clock)
    put(new, TCP_REPAIR_WINDOW, window)
    put(new, TCP_REPAIR, 0)
    return new


class Attended:
    """Stands for a listener, and accepts in a thread of its own. The gate takes a server that leaves a caller waiting
    for a second for frozen, so a test that accepted only when it was ready would fail on a busy machine."""

    def __init__(self, wire, listener):
        self.accepted, self.patience_s = Queue(64), None
        threading.Thread(target=self.attend, args=[listener], daemon=True).start()
        wire.to_close.callback(listener.shutdown, socket.SHUT_RDWR)

    def attend(self, listener):
        listener.settimeout(None)
        with contextlib.suppress(OSError):
            while True:
                self.accepted.put(listener.accept())

    def settimeout(self, seconds):
        self.patience_s = seconds

    def accept(self):
        try:
            return self.accepted.get(timeout=self.patience_s)
        except Empty:
            raise TimeoutError from None


def accept(listener, phone):
    """The lab's own callers come too."""
    while True:
        connection, peer = listener.accept()
        if peer[0].endswith(phone.getsockname()[0]) and peer[1] == phone.getsockname()[1]:
            return connection
        connection.close()


def talk(phone, server):
    phone.settimeout(10)
    server.settimeout(10)
    both_ways = (phone, server), (server, phone)
    try:
        return all(one.send(b"hello") and other.recv(99) == b"hello" for one, other in both_ways)
    except OSError:
        return False
