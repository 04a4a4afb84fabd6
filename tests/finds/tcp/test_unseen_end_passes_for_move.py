"""C4. A server aborts a connection that its firewall has forgotten, and the firewall drops the RST as invalid. The gate
sees no packet of the end. Unless TCP tells it, which takes its process, it takes the socket for one that is being
moved, and does not reset the phone for five minutes. In the control the RST is lost after the gate."""

import contextlib
import select
import socket
import struct
import time

import pytest

from clients_kit import TRIGGER, own_wire, take_port  # noqa: F401
from conftest import eventually
from move_kit import FIREWALL, Attended, accept, talk

STRICT = """nft 'table inet strict { chain out { type filter hook output priority 0;
    tcp dport %d ct state invalid drop; }; }'"""


@TRIGGER
@pytest.mark.parametrize("process", ["up", "down"])
def test_a_phone_is_reset_though_the_firewall_dropped_its_servers_reset(fleet, process, trigger):
    listener = Attended(fleet, *take_port(fleet))
    listener.settimeout(20)
    fleet.lab.sh("backend:0", FIREWALL + "; sysctl net.netfilter.nf_conntrack_tcp_timeout_established=1")
    eventually(lambda: fleet.gate_metric(0, "accepting") == 1)
    [phone] = fleet.dial(fleet.phones(1))
    server = accept(listener, phone)
    assert talk(phone, server)
    if trigger:
        fleet.lab.sh("backend:0", STRICT % phone.getsockname()[1])
    time.sleep(2)  # The firewall forgets the connection.
    with fleet.losing(received="meta l4proto tcp"):
        server.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        with fleet.down("gate", 0) if process == "down" else contextlib.nullcontext():
            server.close()
    phone.send(b"hello?")
    poller = select.poll()
    poller.register(phone, select.POLLERR)
    assert poller.poll(5000), "BROKEN: the phone spoke for 5 s to an aborted connection, and was not reset"
