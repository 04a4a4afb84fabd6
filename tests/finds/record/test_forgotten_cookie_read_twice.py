"""C1 (W4). A connection closes, and so many others follow that its gate forgets that its cookie is spent. Late copies
of its SYN and first segment then open it again. This gate has room for 40,000 cookies, where the default has room for
2 million. In the control they all fit."""

import sys

from known import known_issue
from record_kit import EVERYTHING, TRIGGER, deliver, noted_call, readers, small_fleet  # noqa: F401

pytestmark = known_issue("Handshakes")

COME_AND_GO = """
import os, socket, struct, sys
for _ in range(int(sys.argv[1]) // 250):
    phones = [socket.socket() for _ in range(250)]
    for phone in phones:
        phone.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        phone.setblocking(False)
        phone.connect_ex((os.environ["HOVER_VIP4"], int(os.environ["HOVER_PORT"])))
    for phone in phones:
        phone.settimeout(20)
        phone.send(b"")
        phone.close()
"""


@TRIGGER
def test_a_late_copy_is_not_read_again_after_many_connections(small_fleet, tmp_path, trigger):  # noqa: F811
    fleet = small_fleet
    fleet.activate(0)
    _, syn, first = noted_call(fleet, tmp_path / "notes")
    for _ in range(10 if trigger else 1):
        fleet.lab.exec("phone", sys.executable, "-Sc", COME_AND_GO, 6000)
    with fleet.losing(received=EVERYTHING):  # The phone has gone, or is a round trip away.
        deliver(fleet, syn, first)
    read_by = readers(tmp_path / "notes")
    assert read_by == ["backend:0"], f"BROKEN: a message that was sent once was read {len(read_by)} times: {read_by}"
