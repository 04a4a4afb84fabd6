"""A segment that the gate has judged is held up on its way to TCP, and meanwhile its socket is closed to be moved. It
is not tied to that socket, so it meets the listener, whose RST must not reach the client."""

import time

import pytest

from clients_kit import own_wire, take_port, vanish  # noqa: F401
from conftest import eventually
from move_kit import Attended, accept, talk

DELAY = """set -e; ip link add slow up type ifb; tc qdisc add dev slow root tbf rate 4kbit burst 600 limit 9000
nft 'table netdev hold { chain in { type filter hook ingress device eth0 priority 0;
  tcp sport PORT meta mark 0 meta mark set 1 fwd to slow; }; }'"""


def test_the_listeners_reset_stays_on_the_host(fleet):
    listener = Attended(fleet, *take_port(fleet))
    listener.settimeout(20)
    eventually(lambda: fleet.gate_metric(0, "accepting") == 1)
    [client] = fleet.dial(fleet.phones(1))
    old = accept(listener, client)
    assert talk(client, old)
    time.sleep(0.3)
    fleet.lab.sh("backend:0", DELAY.replace("PORT", str(client.getsockname()[1])))
    before = fleet.counter("backend:0", "TcpOutRsts")
    client.send(b"x" * 500)  # This one empties the bucket.
    assert old.recv(999)
    client.send(b"x" * 500)
    time.sleep(0.4)
    vanish(old)
    client.settimeout(2.5)
    with pytest.raises(TimeoutError):
        client.recv(1)
    assert fleet.counter("backend:0", "TcpOutRsts") > before, "the segment never met the listener"
