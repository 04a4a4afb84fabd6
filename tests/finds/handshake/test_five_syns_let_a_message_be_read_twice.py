"""C1. One phone that cannot hear dials five times from one port. That stops its gate's seals for 35 minutes,
as a flood does. So once enough connections have followed, late copies of another phone's SYN and first segment open
its closed connection again, and the server reads the message twice. This gate has room for 63,000 spent cookies, where
the default has room for 2 million. In the control the phone dials four times."""

import sys

from conftest import eventually
from record_kit import COME_AND_GO, EVERYTHING, TRIGGER, deliver, noted_call, readers, small_fleet  # noqa: F401


@TRIGGER
def test_a_late_copy_is_not_read_again_without_a_flood(small_fleet, tmp_path, trigger):  # noqa: F811
    fleet = small_fleet
    fleet.activate(0)
    _, syn, first = noted_call(fleet, tmp_path / "notes")
    phone = fleet.puppet()
    for _ in range(5 if trigger else 4):  # Each try repeats its SYN until the gate answers, and goes no further.
        phone.start_again()
        eventually(lambda: phone.send_syn(0) or any(
            answer["TCP"].flags == "SA" and answer["TCP"].ack == phone.syn_seq + 1
            for answer in phone.receive(0.5)), 30)
    print("pending:", fleet.lab.hover("backend", "list")["backends"][0].get("handshakes"))
    for _ in range(16):
        fleet.lab.exec("phone", sys.executable, "-Sc", COME_AND_GO, 6000)
    with fleet.losing(received=EVERYTHING):  # The phone has gone, or is a round trip away.
        deliver(fleet, syn, first)
    read_by = readers(tmp_path / "notes")
    assert read_by == ["backend:0"], f"BROKEN: a message that was sent once was read {len(read_by)} times: {read_by}"
