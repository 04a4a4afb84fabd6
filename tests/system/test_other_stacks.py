"""Phones whose TCP is not Linux's keep their connections through faults: gVisor's has timestamps, and lwIP's has none.

Each program of stacks/ takes its own address, the service's and the port. Its standard input is a link that carries IP
packets. Its standard output is a listening socket, and it relays each caller over a connection of its own.
"""

import os
import socket
import subprocess
import time
from pathlib import Path

import pytest

from conftest import eventually
from puppet import PATIENCE_S
from wire import BACKENDS, BALANCERS, Call, chatter, shared_xdp_wire  # noqa: F401

ETH_P_IP = 0x800
STACKS = {
    "gvisor": ("100.64.0.8", "GO111MODULE=off GOPATH=/usr/share/gocode /usr/bin/go build -o $1 gvisor.go"),
    "lwip": ("100.64.0.9", "c++ -std=c++20 -o $1 lwip.cpp $(pkg-config --cflags --libs lwip)"),
}


@pytest.fixture(params=STACKS)
def stack(request):
    return request.param


@pytest.fixture
def dial(wire, stack, tmp_path):
    """`dial(count)` returns that many calls on the stack."""
    address, build = STACKS[stack]
    subprocess.run(["sh", "-ec", build, "-", tmp_path / stack], cwd=Path(__file__).with_name("stacks"), check=True,
                   env={"GOCACHE": tmp_path.parent / "go", **os.environ})
    wire.lab.sh("phone", f"ip route replace blackhole {address} table local")  # Or Linux would reset its connections.
    [link] = wire.sockets("phone", 1, socket.AF_PACKET, socket.SOCK_DGRAM, 0)
    link.bind(("wan0", ETH_P_IP))
    name = str(tmp_path / "callers")
    with socket.create_server(name, family=socket.AF_UNIX) as listener:
        phone = subprocess.Popen([tmp_path / stack, address, wire.services[False], str(wire.port)], stdin=link,
                                 stdout=listener)

    def call():
        caller = wire.to_close.enter_context(socket.socket(socket.AF_UNIX))
        caller.connect(name)
        caller.settimeout(4 * PATIENCE_S)  # lwIP's first timeout is 3 s.
        return Call(caller)

    yield lambda count: [call() for _ in range(count)]
    phone.kill()
    phone.wait()


def test_its_connections_outlive_balancers_gates_and_changes(wire, stack, dial):
    wire.activate(0)
    talking, idle = dial(4), dial(4)
    assert ("timestamps" in talking[0].ask("options")[-1]) == (stack == "gvisor")
    with chatter(talking) as carry_on:
        wire.activate(*range(1, BACKENDS))
        for index in range(BALANCERS):
            wire.lab.do("kill", f"balancer:{index}")
            eventually(lambda: wire.balancers[index] not in wire.lab.ecmp())
            idle += dial(2)
            wire.lab.do("start", f"balancer:{index}", "disk=empty")
            eventually(lambda: wire.balancers[index] in wire.lab.ecmp())
            carry_on()
        wire.restart("gate", 0, disk="empty")
        for on in False, True:
            wire.set_stamps(on)
            idle += dial(2)
    wire.lab.do("rehash")

    # The server times out meanwhile, and so its stamps change.
    wire.lab.do("partition", "backend:0", "from=router", "one_way=true", "for_s=1.5")
    for call in talking + idle:
        assert call.ask("y" * 200_000) == (call.backend, "y" * 200_000)


def test_it_is_reset_once_its_backend_has_rebooted(wire, dial):
    wire.activate(0)
    calls = dial(4)
    time.sleep(1)  # A gate writes down what it has opened a little later.
    wire.restart("backend", 0)
    assert {call.ask() for call in calls} == {("",)}
