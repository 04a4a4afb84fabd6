"""C1 (W4). A connection closes, and so many others follow that its gate forgets that its cookie is spent. Late copies
of its SYN and first segment must not open it again, whether or not a flood has come. This gate has
room for 63,000 cookies, where the default has room for 2 million. In the control they all fit."""

import sys

import pytest

from record_kit import (COME_AND_GO, EVERYTHING, TRIGGER, deliver, noted_call, readers, small_fleet,  # noqa: F401
                        syn_flood)


@TRIGGER
@pytest.mark.parametrize("syns", ["calm", "flood"])
def test_a_late_copy_is_not_read_again_after_many_connections(small_fleet, tmp_path, syns, trigger):  # noqa: F811
    fleet = small_fleet
    fleet.activate(0)
    _, syn, first = noted_call(fleet, tmp_path / "notes")
    if syns == "flood":
        syn_flood(fleet, 0, 100_000)
    for _ in range(16 if trigger else 1):
        fleet.lab.exec("phone", sys.executable, "-Sc", COME_AND_GO, 6000)
    with fleet.losing(received=EVERYTHING):  # The phone has gone, or is a round trip away.
        deliver(fleet, syn, first)
    read_by = readers(tmp_path / "notes")
    assert read_by == ["backend:0"], f"BROKEN: a message that was sent once was read {len(read_by)} times: {read_by}"
