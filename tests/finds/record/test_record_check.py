"""The record's checker, on small made-up records. One backend has a drain whose deadline is at 10 s, and one socket."""

import collections
import importlib
from pathlib import Path

import pytest

NODE, DEADLINE = "backend:2", 10


@pytest.fixture
def record_of(monkeypatch):
    monkeypatch.syspath_prepend(Path(__file__).parent)
    wire_check = importlib.import_module("wire_check")
    never = wire_check.base.NEVER

    class MadeUp(wire_check.Record):
        def __init__(self, gone, faults=(), undone=never, reset=never):
            """The server noticed the socket's end at `gone`, and its phone at `reset`."""
            held = {"socket": f"{NODE}/0", "t": 1, "gone": gone, "how": "ECONNABORTED", "address": "phone", "port": 1}
            call = {"address": "phone", "port": 1, "node": None, "sockets": [held], "ended": reset,
                    "end": [{"how": "ECONNRESET"}] if reset < never else []}
            self.start, self.sockets, self.calls = 0, {held["socket"]: held}, {"call": call}
            self.broken, self.drains = collections.defaultdict(list), collections.defaultdict(list)
            self.drains[NODE].append({"deadline": DEADLINE, "acked": 2, "undoing": undone, "undone": undone})
            self.entries = {"over": [{"t": 100}], "fault": [
                {"began": began, "t": ended, "node": "control:0", "action": "pause"} for began, ended in faults]}

    return MadeUp


@pytest.mark.parametrize("gone, faults, is_late", [
    (17, [], False), (19, [], True),
    (1.5, [(0, 11), (1, 12), (1, 13)], False),  # It closed long before the deadline.
    (29, [(10, 20), (10, 20)], False), (31, [(10, 20), (10, 20)], True),  # Two faults at once excuse as much as one.
    (31, [(10, 15), (20, 25)], False), (33, [(10, 15), (20, 25)], True)])
def test_a_socket_is_late_by_the_time_that_no_fault_covers(record_of, gone, faults, is_late):
    record = record_of(gone, faults)
    record.check_drains()
    assert list(record.broken) == ["B9/D2 open past the deadline"] * is_late


@pytest.mark.parametrize("reset, gone, is_outside", [
    (11.9, 13, False),  # The server was slow to notice.
    (9.5, 10.5, True), (12.8, 12.9, True),
    # No server is so slow, so these resets were not the socket's end.
    (11.9, 14.5, True), (3, 13.5, True), (3, 10.5, False)])
def test_a_sockets_end_is_dated_by_its_phones_reset(record_of, reset, gone, is_outside):
    """The drain is called off at 12 s."""
    record = record_of(gone, undone=12, reset=reset)
    record.check_sockets()
    assert list(record.broken) == ["D2/D4 socket closed outside a deadline"] * is_outside
