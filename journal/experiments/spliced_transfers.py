"""Times transfers on spliced connections. It prints its figures, and judges nothing:

  PYTHONPATH=tests/system:tests/finds/kits python3 -m pytest -p conftest -s journal/experiments/spliced_transfers.py
"""

import contextlib
import itertools
import socket
import struct
import time
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from clients_kit import Radio, own_wire, take_port  # noqa: F401
from move_kit import FIREWALL, accept

SYN_LIMIT = "nft insert rule inet host in tcp flags syn limit rate over 9999/second drop; sleep 1"


def repeats_of(connection: socket.socket) -> int:
    return int(struct.unpack_from("I", connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 104), 100)[0])


def server_of(phone: socket.socket, listener: socket.socket) -> socket.socket:
    """Passes over the gate's own calls to the listener."""
    while True:
        server, peer = listener.accept()
        if peer[1] == phone.getsockname()[1]:
            return server


def transfer(sender: socket.socket, receiver: socket.socket, size: int, pause_s: float = 0) -> str:
    """The seconds that it took, up to 25, and how many segments the sender has repeated."""
    sender.setsockopt(socket.SOL_SOCKET, 32, 4 * size)  # SO_SNDBUFFORCE
    began = time.monotonic()
    sender.sendall(bytes(size))
    receiver.settimeout(1)
    while size > 0 and time.monotonic() < began + 25:
        with contextlib.suppress(TimeoutError):
            size -= len(receiver.recv(4096))
        time.sleep(pause_s)
    return f"{time.monotonic() - began:.1f}/{repeats_of(sender)}"


def test_uploads_to_small_buffers(fleet: Any) -> None:
    """Each row has four kinds of phone, and then a caller that passes no gate."""
    [listener] = take_port(fleet)
    listener.settimeout(20)
    fleet.lab.sh("backend:0", FIREWALL)
    with ThreadPoolExecutor(130) as pool:
        rows = {}
        for buffer in 1024, 1500, 2048, 2100, 2300, 2500, 2700, 2900, 3300, 4096, 5000, 6000, 8192:
            listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, buffer)
            time.sleep(1)
            for pause_s in 0.003, 0.05:
                [direct] = fleet.sockets("operator", 1, socket.AF_INET, socket.SOCK_STREAM)
                direct.connect((fleet.lab.address("backend:0"), fleet.port))
                pairs = [(direct, accept(listener, direct))]
                pairs[:0] = [(phone, accept(listener, *fleet.dial([phone]))) for phone in fleet.mixed_phones(1)]
                rows[buffer, pause_s] = [pool.submit(transfer, *pair, 40_000, pause_s) for pair in pairs]
        for case, uploads in rows.items():
            print(*case, *(upload.result() for upload in uploads))


def test_downloads_with_and_without_the_second_syn(fleet: Any) -> None:
    [listener] = take_port(fleet)
    listener.settimeout(20)
    fleet.lab.sh("backend:0", FIREWALL + "; sysctl net.ipv4.tcp_no_metrics_save=1")
    radio = Radio(fleet, 20)
    for syns in 2, 1:
        for control in b"cubic", b"bbr":
            for round_trip_s, size in (0.1, 5000), (0.4, 5000), (0.4, 200_000), (0.1, 1_000_000), (0.1, 8_000_000):
                radio.delay_s = round_trip_s / 2
                listener.setsockopt(socket.IPPROTO_TCP, 13, control)  # TCP_CONGESTION
                [phone] = fleet.dial([radio.phones.pop()])
                server = server_of(phone, listener)
                print(syns, control.decode(), round_trip_s, size, transfer(server, phone, size))
        fleet.lab.sh("backend:0", SYN_LIMIT)


def test_downloads_behind_a_firewall_with_no_limit(fleet: Any) -> None:
    """In the later rows one segment in 50 is 8 ms late, so that others overtake it."""
    [listener] = take_port(fleet)
    listener.settimeout(20)
    fleet.lab.sh("backend:0", FIREWALL + "; sysctl net.ipv4.tcp_no_metrics_save=1")
    radio = Radio(fleet, 20)
    turns = itertools.count(1)

    def delay(_packet: bytes, upward: bool) -> bool:
        radio.delay_s = 0.05 + (late_s if not upward and next(turns) % 50 == 0 else 0)
        return False

    late_s = 0.0
    radio.loses = delay
    for control, late_s, size in 2 * [(b"bbr", 0.0, 8_000_000)] + 2 * [(b"cubic", 0.008, 2_000_000)]:
        listener.setsockopt(socket.IPPROTO_TCP, 13, control)  # TCP_CONGESTION
        [phone] = fleet.dial([radio.phones.pop()])
        server = server_of(phone, listener)
        print(control.decode(), late_s, size, transfer(server, phone, size))
