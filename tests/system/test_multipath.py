"""Servers that listen with Multipath TCP, as Go's do. The gate splices their connections, which are plain TCP."""

import select
import socket

import pytest

from conftest import eventually
from wire import Call, chatter, wired_lab

TCP_CLOSE = 7


@pytest.fixture
def wire(tmp_path):
    """Backend 0 is the only active one, and its server listens with Multipath TCP."""
    with wired_lab(tmp_path / "lab") as wire:
        for node in "backend:0", "phone":
            if refusal := wire.lab.sh(node, "sysctl -q net.mptcp.enabled=1 2>&1", check=False):
                pytest.skip(f"this kernel allows no Multipath TCP: {refusal}")
        wire.activate(0)
        call = eventually(lambda: next((call for call in wire.calls(1) if call.backend == "backend:0"), None))
        call.ask("unlisten")
        call.ask(f"listen {socket.IPPROTO_MPTCP}")
        call.close()
        assert "mptcp" in wire.lab.sh("backend:0", "ss -Hltni sport = $HOVER_PORT")
        eventually(lambda: wire.gate_metric(0, "accepting") == 1)
        yield wire


def test_its_phones_are_served_through_a_restart_and_a_rehash_and_close_cleanly(wire):
    [multipath] = wire.sockets("phone", 1, socket.AF_INET, socket.SOCK_STREAM, socket.IPPROTO_MPTCP)
    multipath.settimeout(8)
    calls = wire.mixed_calls(2) + [Call(*wire.dial([multipath]))]
    assert all(call.ask("blob 300000") == ("backend:0", "x" * 300000) for call in calls)
    with chatter(calls) as carry_on:
        with wire.down("gate", 0):
            carry_on()
        wire.lab.do("rehash")
    calls += wire.mixed_calls(1)
    eventually(lambda: wire.gate_metric(0, "connections") >= len(calls))
    for call in calls:
        call.connection.shutdown(socket.SHUT_WR)
        assert call.connection.recv(1) == b""
    eventually(lambda: not wire.lab.sh("backend:0", "ss -Htn state last-ack sport = $HOVER_PORT"))


def test_a_phones_fin_is_acknowledged_when_the_server_has_closed_first(wire):
    def sockets(state):
        return len(wire.lab.sh("backend:0", f"ss -Htn state {state} sport = $HOVER_PORT").splitlines())

    eventually(lambda: sockets("fin-wait-2") == 0)
    calls = wire.mixed_calls(1)
    for call in calls:
        call.ask("close")
    eventually(lambda: sockets("fin-wait-2") == len(calls))
    for call in calls:
        call.connection.shutdown(socket.SHUT_WR)
    eventually(lambda: sockets("fin-wait-2") == 0 and sockets("time-wait") >= len(calls))
    eventually(lambda: all(call.connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 1)[0] == TCP_CLOSE
                           for call in calls))


def test_its_phones_are_reset_at_a_drains_deadline(wire):
    calls = wire.mixed_calls(2)
    wire.activate(0, 1)
    wire.lab.hover("backend", "drain", wire.lab.address("backend:0"), "--deadline-s", "1", "--wait")
    assert all(select.select([call.connection], [], [], 10)[0] and call.is_reset() for call in calls)
