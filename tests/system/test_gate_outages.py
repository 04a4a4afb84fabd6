"""Connections that end while no gate runs, under real TCP."""

import contextlib

import pytest

from conftest import eventually
from wire import BACKENDS, shared_wire  # noqa: F401

GATES = f"gate:0-{BACKENDS - 1}"


def on_backends(wire, script):
    return [line for index in range(BACKENDS)
            for line in wire.lab.sh(f"backend:{index}", script, check=False).splitlines()]


def gates_accepting(wire):
    return on_backends(wire, "curl -s http://$HOVER_ADDRESS:6083/metrics | grep '^hover_gate_accepting'")


@contextlib.contextmanager
def gates_dead(wire, disk="kept"):
    wire.lab.do("kill", GATES)
    eventually(lambda: not gates_accepting(wire))
    try:
        yield
    finally:
        wire.lab.do("start", GATES, f"disk={disk}")
        eventually(lambda: gates_accepting(wire) == ["hover_gate_accepting 1"] * BACKENDS)


def call_whose_window_is_shut(wire, size):
    [call] = wire.calls(1)
    call.connection.sendall(f"blob {size}\n".encode())
    # Until it has backed off, the timer may only be holding back a last short segment.
    eventually(lambda: on_backends(wire, "ss -tioO | grep 'persist.*backoff'"))
    return call


def test_a_silent_phone_hears_of_an_abort_that_came_while_its_gate_was_dead(wire):
    calls = wire.mixed_calls(1)
    assert all(call.works() and call.works() for call in calls)
    with gates_dead(wire):
        on_backends(wire, "ss -K -t state established sport = $HOVER_PORT")
    for call in calls:
        with pytest.raises(ConnectionResetError):
            call.connection.recv(1)


@pytest.mark.parametrize("disk", ["kept", "empty"])
def test_a_closed_socket_whose_last_try_fell_in_an_outage_still_delivers(wire, tmp_path, disk):
    tries, signal = 5, tmp_path / "leave"  # Linux's own 8 would take 102 s.
    calls = wire.mixed_calls(1)
    for call in calls:
        call.ask(f"leave {signal}")
    wire.set_on_backends("ipv4/tcp_orphan_retries", tries)
    try:
        with gates_dead(wire, disk):
            signal.touch()
            eventually(lambda: len(on_backends(wire, f"ss -ti state fin-wait-1 | grep backoff:{tries}")) == len(calls))
        for call in calls:
            assert call.lines.read() == f"{call.backend} goodbye\n"
    finally:
        wire.set_on_backends("ipv4/tcp_orphan_retries", 0)


@pytest.mark.parametrize("wire", ["udp"], indirect=True)  # A shortcut in the kernel would pass the window.
def test_a_window_that_opened_in_an_outage_is_heard_of(wire):
    probes, size = 4, 2_000_000  # Linux's own 15 would take 10 minutes.
    call = call_whose_window_is_shut(wire, size)
    wire.set_on_backends("ipv4/tcp_retries2", probes)
    try:
        with gates_dead(wire):
            head = call.connection.recv(size)
            eventually(lambda: on_backends(wire, f"ss -to | grep 'persist,.*,{probes})'"), patience_s=120)
        assert head.decode() + call.lines.readline() == f"{call.backend} {'x' * size}\n"
    finally:
        wire.set_on_backends("ipv4/tcp_retries2", 15)


@pytest.mark.parametrize("wire", ["udp"], indirect=True)
def test_a_phone_is_heard_though_a_window_probe_was_all_that_answered_a_gate_without_state(wire):
    size = 2_000_000
    call = call_whose_window_is_shut(wire, size)
    wire.set_on_backends("ipv4/tcp_invalid_ratelimit", 600_000)  # So only the first gate's probe is answered.
    try:
        for _ in range(2):
            with gates_dead(wire, "empty"):
                pass
        call.connection.settimeout(60)
        assert call.lines.readline() == f"{call.backend} {'x' * size}\n"
    finally:
        wire.set_on_backends("ipv4/tcp_invalid_ratelimit", 500)
