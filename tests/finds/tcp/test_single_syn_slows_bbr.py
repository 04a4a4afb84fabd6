"""C10. Behind any firewall a splice played its SYN once, so TCP took the gate's microseconds for the phone's round
trip, and BBR kept its window small for 10 s. Only a firewall with a limit needs that."""

import socket
import struct

from clients_kit import own_wire, take_port  # noqa: F401
from conftest import eventually
from known import known_issue
from move_kit import FIREWALL, Attended, accept

LIMIT = "nft 'table inet limits { chain in { type filter hook input priority 0; limit rate over 9999/second drop; }; }'"


def behind_a_firewall(fleet):
    """Returns a function that says whether the kernel takes a round trip from a new phone's handshake."""
    listener = Attended(fleet, *take_port(fleet))
    listener.settimeout(20)
    fleet.lab.sh("backend:0", FIREWALL)
    eventually(lambda: fleet.gate_metric(0, "accepting") == 1)

    def times_the_gate():
        with accept(listener, *fleet.dial(fleet.phones(1))) as server:
            return struct.unpack_from("I", server.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 72), 68)[0] != 0

    return times_the_gate


def test_the_gates_handshake_is_timed_only_while_the_firewall_has_a_limit(fleet):
    times_the_gate = behind_a_firewall(fleet)
    assert not times_the_gate(), "BROKEN: with no limit in the firewall, the kernel timed the gate's handshake"
    fleet.lab.sh("backend:0", LIMIT)
    eventually(times_the_gate)
    fleet.lab.sh("backend:0", "nft delete table inet limits")
    eventually(lambda: not times_the_gate())


def test_legacy_rules_pass_for_a_limit_and_nat_does_not(fleet):
    times_the_gate = behind_a_firewall(fleet)
    fleet.lab.sh("backend:0", "iptables-legacy -w -t nat -A PREROUTING -p udp --dport 9 -j REDIRECT")
    assert not times_the_gate()
    fleet.lab.sh("backend:0", "iptables-legacy -w -A INPUT -j ACCEPT")
    assert times_the_gate(), "a second SYN met rules that nobody had read"


@known_issue("Backend hosts")
def test_it_is_not_timed_behind_a_limit_either(fleet):
    with fleet.down("gate", 0):  # It reads the rules as it starts.
        fleet.lab.sh("backend:0", LIMIT)
    times_the_gate = behind_a_firewall(fleet)
    assert not times_the_gate(), "BROKEN: behind a limit, the kernel timed the gate's handshake"
