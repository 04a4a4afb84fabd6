"""C1, C5 and B21 (W4). 5,000 phones without timestamps have each sent a message, which was read but whose answer was
lost. Their backend reboots, and then meets a SYN flood. One old cookie in 512 passes for the new boot's, so those
phones' retransmissions open new sockets: their messages are read again, and the phones never learn of the crash."""

import pytest

from record_kit import (ALL_BUT_SYNS, TRIGGER, fleet, many_phones, muted, readers, small_fleet, syn_flood,  # noqa: F401
                        unanswered_notes, wait_for_all)


@TRIGGER
@pytest.mark.parametrize("tables", ["fleet", "small_fleet"])  # The flood overflows only the smaller.
def test_a_message_is_not_read_again_after_a_reboot(tables, request, tmp_path, trigger):
    fleet = request.getfixturevalue(tables)  # noqa: F811
    fleet.activate(0)
    phones = many_phones(fleet, 5000, timestamps=False)
    with fleet.losing(received=ALL_BUT_SYNS):
        unanswered_notes(fleet, phones, tmp_path / "notes")
        with muted(fleet):
            fleet.restart("backend", 0)
            if trigger:
                syn_flood(fleet, 0, 200_000)
    wait_for_all(phones, 12)
    twice = sum(len(readers(notes)) > 1 for notes in (tmp_path / "notes").iterdir())
    assert twice == 0, f"BROKEN: {twice} of {len(phones)} first messages were read twice"
