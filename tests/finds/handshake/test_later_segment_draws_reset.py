"""C1, with no flood and no fault of a node. A phone connects and writes twice, and its ACK and first write are lost.
The second write starts 16,381 bytes on, or 144 bytes on across the wrap of the sequence numbers. Read by that segment's
number the cookie still names the backend, but has the wrong seal, so the gate calls it void and resets the phone."""

import socket
import struct
import time

import pytest

from record_kit import TRIGGER, ask, phone_at, small_fleet  # noqa: F401


@TRIGGER
@pytest.mark.parametrize("isn, size", [(2**32 - 100, 144), (1_000_000, 16_381)], ids=["wrap", "long"])
def test_a_phone_whose_first_write_is_lost_is_not_reset(small_fleet, isn, size, trigger):  # noqa: F811
    wire, size = small_fleet, size + (0 if trigger else 1)
    if size > 14_000:  # Linux's first flight is ten segments, unless the route says otherwise.
        wire.lab.sh("phone", "ip route replace $HOVER_VIP4 dev wan0 scope link initcwnd 20")
    phone = phone_at(wire, isn=struct.pack("I", isn))
    phone.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    with wire.losing(sent=f"tcp flags & syn == 0 tcp sequence != {(isn + 1 + size) % 2**32}"):
        wire.dial([phone])
        phone.sendall(b"x" * (size - 1) + b" ", socket.MSG_EOR)  # So that the next write starts a segment.
        phone.sendall(b"second ")
        time.sleep(0.1)
    answer = ask(phone, "third")
    assert answer.startswith("backend:"), f"BROKEN: a connected phone whose backend is up got {answer}"
