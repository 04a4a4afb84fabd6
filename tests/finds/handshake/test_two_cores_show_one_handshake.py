"""C1, C10. A backend's firewall admits SYNs and established connections, and rejects other TCP with a RST. Phones
without timestamps call again from ports that they have used, and nothing is lost. About one in 1,000 connects and is
reset. In the control every call has a new port."""

import itertools
import socket
import struct
import time
from concurrent.futures import ThreadPoolExecutor

from clients_kit import HOST_CHECK_S, TRIGGER, own_wire  # noqa: F401

WALL = ("nft 'table inet wall { chain in { type filter hook input priority 0; ct state established,related accept; "
        "tcp flags & (syn|ack|rst) == syn ct state new accept; meta l4proto tcp reject with tcp reset; }; }'")
BATCH = 200


@TRIGGER
def test_a_firewall_that_rejects_strangers_resets_no_phone(fleet, trigger):
    fleet.on_backends(WALL)
    time.sleep(HOST_CHECK_S)

    def is_reset(phone, port):
        with phone, phone.makefile("rb") as lines:
            phone.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
            phone.bind(("", port))
            try:
                phone.connect(fleet.service_for(phone))
                phone.sendall(b"y" * 12_000 + b"\n")
                return not lines.readline()
            except (ConnectionResetError, BrokenPipeError):
                return True

    ports = itertools.cycle(range(2000, 2000 + (BATCH if trigger else 60_000)))
    resets, deadline = [], time.monotonic() + 30
    with ThreadPoolExecutor(16) as pool:
        while time.monotonic() < deadline and sum(resets) < 3:
            resets += pool.map(is_reset, fleet.phones(BATCH, timestamps=False), itertools.islice(ports, BATCH))
    assert not any(resets), f"BROKEN: {sum(resets)} of {len(resets)} phones connected and were reset"
