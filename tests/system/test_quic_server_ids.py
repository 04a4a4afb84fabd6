"""QUIC clients that change their address and their ID at once, with servers whose IDs name them."""

import contextlib
import os
import sys
import time
from pathlib import Path

import pytest

from conftest import eventually
from datagrams import NODES, await_served, dial, route_ipv6, watch_servers
from wire import BACKENDS, BALANCERS, shared_wire  # noqa: F401

PORT = 443


def exchange(client, header):
    """Returns bytes 8 and 9 of the reply, which are the server's number."""
    for _ in range(30):
        client.send(header + bytes(40))
        with contextlib.suppress(TimeoutError):
            return int.from_bytes(client.recv(100)[8:10], "big")
    raise AssertionError(f"{client.getsockname()} has no answer")


def short_header(number):
    return b"\x40\0" + number.to_bytes(2, "big") + os.urandom(5)


@pytest.mark.slow
def test_a_client_that_moves_finds_its_server_and_an_unknown_number_finds_none(wire):
    lab = wire.lab
    with open(lab.dir / "fleet/fleet.toml", "a") as config:
        config.write("[quic]\nserver_id_at = 1\nserver_id_bytes = 2\n")
    for index in range(BACKENDS):
        wire.restart("gate", index)
    for index in range(BALANCERS):
        lab.do("crash", f"balancer:{index}")
        lab.do("start", f"balancer:{index}")
    eventually(lambda: len(lab.ecmp()) == BALANCERS)
    lab.hover("settings", "--add-ports", f"{PORT}/quic")
    route_ipv6(wire)
    for node in NODES:
        lab.popen(node, sys.executable, "-S", Path(__file__).with_name("numbered_server.py"), str(PORT))
    await_served(wire, PORT, "quic")
    seen = watch_servers(wire, PORT)
    time.sleep(1)  # Until every balancer has polled.
    for ipv6 in False, True:
        homes = {exchange(client, b"\xc0\0\0\0\1\x08" + os.urandom(8)) for client in dial(wire, PORT, 50, ipv6)}
        assert homes == set(range(BACKENDS))

    lab.do("drain", "backend:0")
    wire.restart("gate", 1)
    strangers = dial(wire, PORT, 20)
    for client in strangers:
        client.send(short_header(BACKENDS) + bytes(40))
    for ipv6 in False, True:
        for number in range(BACKENDS):
            assert {exchange(client, short_header(number)) for client in dial(wire, PORT, 10, ipv6)} == {number}
    assert not set().union(*seen().values()) & {client.getsockname()[1] for client in strangers}
