"""C3, B4, L10. A balancer that the gate's fleet.toml did not list is added while the gate's process is dead. Only the
process can teach the filters a new balancer, so they drop all that it sends. Stamped connections, which need no lookup,
hang for as long as the process is down, though the old balancers could still carry them."""

import select
import socket
import time

from conftest import eventually
from gate_kit import TRIGGER, fates, fleet, report  # noqa: F401
from wire import DATA_PORT, packets_in

UDP_AT, KNOCK = 20, b"\1\x21"


@TRIGGER
def test_stamped_phones_outlive_a_new_balancer_while_their_gate_is_dead(fleet, trigger):  # noqa: F811
    site = fleet(balancers=1, spare_balancers=1, backends=2)
    new = "10.0.16.2"
    if trigger:
        site.edit_config(f', *"{new}"', "")
    site.restart("backend", 0)
    eventually(lambda: any(call.backend == "backend:0" for call in site.calls(4)))
    calls = [call for call in site.calls(60) if call.backend == "backend:0"]
    assert len(calls) > 10

    site.lab.do("kill", "gate:0")
    site.lab.do("start", "balancer:1")
    eventually(lambda: new in site.lab.ecmp())
    time.sleep(1)
    found = fates(calls, patience_s=15)
    report(found)
    assert found == {"works": len(calls)}, f"BROKEN: 15 s after a balancer was added, the stamped connections: {found}"


def test_a_knock_is_good_only_from_its_own_balancer(fleet):  # noqa: F811
    site = fleet(balancers=1)
    gate, tap = site.lab.address("backend:0"), site.new_tap("backend:0")
    site.lab.do("kill", "gate:0")
    knock = next(packet[UDP_AT + 8:] for packet in packets_in(tap, 20) if packet[UDP_AT + 8:].startswith(KNOCK))

    def is_answered(node, datagram, patience_s):
        [sender] = site.sockets(node, 1, socket.AF_INET, socket.SOCK_DGRAM)
        sender.bind((site.lab.address(node), 0))
        sender.sendto(datagram, (gate, DATA_PORT))
        return bool(select.select([sender], [], [], patience_s)[0]) and sender.recv(1500) == datagram

    assert is_answered("balancer:0", knock, 10)
    assert not is_answered("balancer:0", knock[:42] + bytes(8) + knock[50:], 0.5)
    assert not is_answered("router:0", knock, 0.5)
