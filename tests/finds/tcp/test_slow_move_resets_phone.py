"""C1, C10. A server moves a connection with TCP_REPAIR, as CRIU does: a firewall rule holds the phone's packets back
while there is no socket. The gate comes before that rule, and resets a phone that speaks meanwhile. In the control the
same is done to callers of the backend's own address, which pass no gate."""

import contextlib
import select
import socket
import time

import pytest

import move_kit
from clients_kit import TRIGGER, own_wire, take_port, vanish  # noqa: F401
from conftest import eventually

LOCK = "nft 'table inet lock { chain in { type filter hook input priority 0; tcp sport %d drop; }; }'"


@TRIGGER
def test_a_phone_that_speaks_while_its_socket_is_moved_is_not_reset(fleet, monkeypatch, trigger):
    listener = move_kit.Attended(fleet, *take_port(fleet))
    listener.settimeout(20)
    eventually(lambda: fleet.gate_metric(0, "accepting") == 1)
    phones = fleet.mixed_phones(1) if trigger else fleet.sockets("operator", 4, socket.AF_INET, socket.SOCK_STREAM)
    found = []
    for phone, new in zip(phones, fleet.sockets("backend:0", 4, socket.AF_INET6, socket.SOCK_STREAM)):
        phone.settimeout(20)
        phone.connect(fleet.service_for(phone) if trigger else (fleet.lab.address("backend:0"), fleet.port))
        old = move_kit.accept(listener, phone)
        assert move_kit.talk(phone, old)

        def close_for_a_while(connection, phone=phone):
            fleet.lab.sh("backend:0", LOCK % phone.getsockname()[1])
            vanish(connection)
            phone.send(b"meanwhile")
            time.sleep(1)

        monkeypatch.setattr(move_kit, "vanish", close_for_a_while)
        move_kit.moved(old, new).settimeout(10)
        fleet.lab.sh("backend:0", "nft delete table inet lock")
        if error := phone.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR):
            found.append(f"errno {error}")
        else:
            found.append("works" if new.recv(99) == b"meanwhile" and move_kit.talk(phone, new) else "hangs")
    assert found == ["works"] * 4, f"BROKEN: 4 connections that were moved behind a rule met {found}"


def spliced_connection(fleet):
    listener = move_kit.Attended(fleet, *take_port(fleet))
    listener.settimeout(20)
    fleet.lab.sh("backend:0", move_kit.FIREWALL)
    eventually(lambda: fleet.gate_metric(0, "accepting") == 1)
    [phone] = fleet.dial(fleet.phones(1))
    server = move_kit.accept(listener, phone)
    assert move_kit.talk(phone, server)
    return phone, server


def is_reset_for_speaking(phone):
    phone.send(b"meanwhile")
    poller = select.poll()
    poller.register(phone, select.POLLERR)
    return bool(poller.poll(1500))


def test_a_move_may_begin_while_the_gates_process_is_down(fleet, monkeypatch):
    phone, old = spliced_connection(fleet)

    def close_unseen(connection):
        with fleet.down("gate", 0, disk="empty"):
            vanish(connection)
        assert not is_reset_for_speaking(phone)

    monkeypatch.setattr(move_kit, "vanish", close_unseen)
    new = move_kit.moved(old, *fleet.sockets("backend:0", 1, socket.AF_INET6, socket.SOCK_STREAM))
    new.settimeout(10)
    assert new.recv(99) == b"meanwhile" and move_kit.talk(phone, new)


def push_unheard(server):
    """Returns once the server has timed out three times. Call it while the phone hears nothing."""
    server.send(b"push")
    eventually(lambda: server.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 8)[2] > 2)


def test_a_socket_that_has_recovered_from_timeouts_may_be_moved(fleet):
    phone, old = spliced_connection(fleet)
    with fleet.losing(received="meta l4proto tcp"):
        push_unheard(old)
    eventually(lambda: old.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 8)[2] == 0)
    vanish(old)
    assert not is_reset_for_speaking(phone)


@pytest.mark.parametrize("process", ["up", "down"])
def test_a_socket_that_is_timing_out_may_be_moved(fleet, process):
    """By its packets it looks like one that has given up, whose phone must be told at once."""
    phone, old = spliced_connection(fleet)
    with fleet.losing(received="meta l4proto tcp"):
        push_unheard(old)
        with fleet.down("gate", 0) if process == "down" else contextlib.nullcontext():
            vanish(old)
    assert not is_reset_for_speaking(phone), "BROKEN: the phone came back during the move, and was reset"
