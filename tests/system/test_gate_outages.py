"""Connected phones never need the gate's process, or its folder."""

import pytest

from conftest import ROOT, eventually
from wire import chatter, shared_wire  # noqa: F401

MEGABYTE = "y" * 1_000_000


@pytest.fixture
def calls(wire):
    """One of each kind on backend 0, which its balancer can place without asking."""
    wire.activate(0)
    calls = wire.mixed_calls(1)
    assert all(call.works() for call in calls)
    return calls


def test_a_connection_carries_on_while_its_gate_is_dead_and_after(wire, calls):
    with wire.down("gate", 0):
        assert {call.ask(MEGABYTE) for call in calls} == {("backend:0", MEGABYTE)}
    assert all(call.works() for call in calls)


def test_a_gate_may_be_killed_and_its_folder_wiped_under_traffic(wire, calls):
    with chatter(calls) as carry_on:
        wire.lab.sh("backend:0", f"rm -r {wire.gate_folder(0)}/*")
        later = wire.mixed_calls(2)
        for disk in "kept", "empty", "empty":
            carry_on()
            with wire.down("gate", 0, disk):
                carry_on()
    assert all(call.works() for call in later + wire.mixed_calls(2))


def test_a_full_folder_stops_neither_the_gate_nor_a_phone(wire, calls):
    folder = wire.gate_folder(0)
    with wire.down("gate", 0):
        wire.lab.sh("backend:0", f"mount -t tmpfs -o size=16m full {folder}")
    try:
        with chatter(calls):
            assert "No space" in wire.lab.exec("backend:0", "cp", "/dev/zero", folder, check=False).stderr
            later = wire.mixed_calls(100)
            assert wire.gate_metric(0, "accepting") == 1
            wire.restart("gate", 0)
            assert all(call.works() for call in later + wire.mixed_calls(2))
        assert "No space" in (wire.lab.dir / "logs/gate:0.log").read_text()
    finally:
        with wire.down("gate", 0):
            wire.lab.sh("backend:0", f"umount --lazy {folder}")


def test_a_gate_starts_beside_the_caches_of_an_older_release(wire, calls):
    folder = wire.gate_folder(0)
    with wire.down("gate", 0):
        wire.lab.sh("backend:0", f"cp {ROOT}/tests/golden/0.3.0/connections {folder}; touch {folder}/loans")
    assert all(call.works() for call in calls)


def test_a_gate_that_restarts_on_an_unfit_host_names_the_fix_and_serves_its_connections(wire, calls):
    log = wire.lab.dir / "logs/gate:0.log"
    said = log.read_text().count("net.ipv4.tcp_syncookies=1")
    with chatter(calls) as carry_on:
        wire.lab.do("kill", "gate:0")
        with wire.setting("net.ipv4.tcp_syncookies", 0):
            wire.lab.do("start", "gate:0")
            eventually(lambda: log.read_text().count("net.ipv4.tcp_syncookies=1") > said)
            eventually(lambda: wire.gate_metric(0, "polls_total"))
            wire.lab.do("rehash")
            carry_on()
            assert wire.gate_metric(0, "accepting") == 0
        eventually(lambda: wire.gate_metric(0, "accepting") == 1)


def test_a_silent_phone_hears_of_an_abort_while_its_gate_is_dead(wire, calls):
    with wire.down("gate", 0):
        wire.lab.sh("backend:0", "ss -K -t state established sport = $HOVER_PORT")
        assert all(call.is_reset() for call in calls)


def test_a_servers_last_words_arrive_while_its_gate_is_dead(wire, calls, tmp_path):
    for call in calls:
        call.ask(f"leave {tmp_path}/now")
    with wire.down("gate", 0):
        (tmp_path / "now").touch()
        assert {call.lines.read() for call in calls} == {"backend:0 goodbye\n"}


@pytest.mark.parametrize("gate", ["dead", "replaced twice"])
def test_a_window_that_opens_is_heard_of(wire, calls, gate):
    size = 8_000_000
    for call in calls:
        call.say(f"blob {size}")
    # Until it has backed off, the timer may only be holding back a last short segment.
    # If the phone drops a segment as its window shuts, the retransmission timer does the probing.
    shut = "ss -tioO | grep -cP 'timer:.(persist|on(?!.*snd_wnd)).*backoff'"
    eventually(lambda: wire.lab.sh("backend:0", shut, check=False) == str(len(calls)))
    if gate == "dead":
        with wire.down("gate", 0):
            answers = {call.hear() for call in calls}
    else:
        for _ in range(2):
            wire.restart("gate", 0, disk="empty")
        answers = {call.hear() for call in calls}
    assert answers == {("backend:0", "x" * size)}
