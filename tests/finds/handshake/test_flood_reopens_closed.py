"""B21, C1 and B7 (W4, W5). After a SYN flood a gate takes a cookie on its own. A late copy of the first segment of a
closed connection, whose port has since been used four times, opens it again: the server reads its message twice, and
does so though the backend's drain has been confirmed meanwhile."""

import pytest

from record_kit import TRIGGER, deliver, fleet, noted_call, readers, reuse_port, small_fleet, syn_flood  # noqa: F401


@TRIGGER
@pytest.mark.parametrize("tables", ["fleet", "small_fleet"])  # The flood overflows only the smaller.
def test_a_flood_does_not_let_a_closed_connection_open_again(tables, request, tmp_path, trigger):
    fleet = request.getfixturevalue(tables)  # noqa: F811
    fleet.activate(0)
    if trigger:
        syn_flood(fleet, 0, 200_000)
    port, _, first = noted_call(fleet, tmp_path / "notes")
    reuse_port(fleet, port, 4)
    fleet.activate(1)
    deliver(fleet, first)
    read_by = readers(tmp_path / "notes")
    assert read_by == ["backend:0"], f"BROKEN: a draining backend took a closed connection again; read by {read_by}"
