"""C1, with no flood and no fault of a node. One 5-tuple always has the same row of spent cookies, and a row holds 31.
So a port's own next 31 connections make the gate forget a cookie, where the guarantees allow one in a billion after
500,000. Late copies of the first connection's SYN and first segment then open it again."""

from record_kit import EVERYTHING, TRIGGER, deliver, fleet, noted_call, readers, reuse_port, small_fleet  # noqa: F401


@TRIGGER
def test_a_busy_port_does_not_make_the_gate_forget_a_spent_cookie(fleet, tmp_path, trigger):  # noqa: F811
    fleet.activate(0)
    port, syn, first = noted_call(fleet, tmp_path / "notes")
    reuse_port(fleet, port, 31 if trigger else 28)
    with fleet.losing(received=EVERYTHING):  # The phone has gone, or is a round trip away.
        deliver(fleet, syn, first)
    read_by = readers(tmp_path / "notes")
    assert read_by == ["backend:0"], f"BROKEN: a message that was sent once was read {len(read_by)} times: {read_by}"
