"""C1, C10. A backend has a firewall, and its server an SO_RCVBUF of 2,300. The splice offers the phone two KiB where
the host has room for one, so the host drops every second segment. The phone's timer backs off further each time, and
an upload of 40 kB all but stops, with no loss on the way. The control's backend has no firewall."""

import socket
import time
from concurrent.futures import ThreadPoolExecutor

from clients_kit import HOST_CHECK_S, TRIGGER, own_wire, take_port  # noqa: F401

FIREWALL = "nft 'table inet host { chain in { type filter hook input priority 0; ct state established accept; }; }'"
SIZE, PATIENCE_S = 40_000, 30


def accept(listener, phone):
    """The lab's own callers come too."""
    while True:
        connection, peer = listener.accept()
        if peer[0].endswith(phone.getsockname()[0]) and peer[1] == phone.getsockname()[1]:
            return connection
        connection.close()


def upload(phone, server):
    """How many bytes the server has read in the time."""
    phone.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 4 * SIZE)
    phone.sendall(bytes(SIZE))
    read, end = 0, time.monotonic() + PATIENCE_S
    server.settimeout(1)
    with server:
        while read < SIZE and time.monotonic() < end:
            try:
                read += len(server.recv(4096))
            except TimeoutError:
                continue
            time.sleep(0.003)
    return read


@TRIGGER
def test_an_upload_to_a_small_buffer_keeps_moving(fleet, trigger):
    [listener] = take_port(fleet, [(socket.SOL_SOCKET, socket.SO_RCVBUF, 2300)])
    listener.settimeout(20)
    if trigger:
        fleet.lab.sh("backend:0", FIREWALL)
    time.sleep(HOST_CHECK_S)
    phones = fleet.mixed_phones(8)
    servers = [accept(listener, *fleet.dial([phone])) for phone in phones]
    with ThreadPoolExecutor(len(phones)) as pool:
        short = [read for read in pool.map(upload, phones, servers) if read < SIZE]
    assert not short, f"BROKEN: after {PATIENCE_S} s, {len(short)} of 32 uploads of {SIZE} bytes stood at {short}"
