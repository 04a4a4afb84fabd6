"""C1, C5 and B21 (W4). As in test_reboot_reads_twice, but the backend comes back with an empty disk, which no longer
says which seals its last boot used. One old cookie in 512 then passes for the new boot's, unless a balancer or a
controller tells the gate those seals. If the balancers restart `alone`, no controller reaches the gate.
The control has no flood."""

import pytest

from conftest import eventually
from record_kit import (ALL_BUT_SYNS, TRIGGER, many_phones, muted, readers, small_fleet, syn_flood,  # noqa: F401
                        unanswered_notes, wait_for_all)


@TRIGGER
@pytest.mark.parametrize("balancers", ["stay", "restart", "alone"])
def test_a_message_is_not_read_again_after_a_disk_is_lost(small_fleet, tmp_path, balancers, trigger):  # noqa: F811
    fleet = small_fleet
    fleet.activate(0)
    phones = many_phones(fleet, 5000, timestamps=False)
    with fleet.losing(received=ALL_BUT_SYNS):
        unanswered_notes(fleet, phones, tmp_path / "notes")
        with muted(fleet):
            with fleet.down("backend", 0, disk="empty"):
                if balancers == "alone":
                    fleet.lab.do("partition", "backend:0", "from=control:0-2", "for_s=120")
                if balancers != "stay":
                    fleet.lab.do("kill", "balancer:0-2")
                    eventually(lambda: not fleet.lab.ecmp())
                    fleet.lab.do("start", "balancer:0-2")
            eventually(lambda: len(fleet.lab.ecmp()) == 3)
            if trigger:
                syn_flood(fleet, 0, 100_000)
    wait_for_all(phones, 8)
    twice = sum(len(readers(notes)) > 1 for notes in (tmp_path / "notes").iterdir())
    assert twice == 0, f"BROKEN: {twice} of {len(phones)} first messages were read twice"
