"""C10. A phone vanishes, and its backend's firewall forgets the idle connection while the server keeps the socket. The
port's next phone is challenged by the gate itself, so the firewall never sees its SYN, and drops its RST as invalid.
The old socket stays, and the phone cannot connect. In the control the firewall still knows the connection."""

import socket
import time

from clients_kit import HOST_CHECK_S, TRIGGER, begin_dialling, connected, own_wire, vanish  # noqa: F401
from wire import Call

FIREWALL = """nft 'table inet host { chain in { type filter hook input priority 0;
    tcp dport '$HOVER_PORT' ct state invalid drop; }; }'"""
FIRST_PORT = 3000


def phones_at_ports(wire):
    phones = wire.mixed_phones(2)
    for port, phone in enumerate(phones, FIRST_PORT):
        phone.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        phone.bind(("", port))
    return phones


@TRIGGER
def test_a_port_is_used_again_after_a_firewall_has_forgotten_it(fleet, trigger):
    fleet.activate(0)
    fleet.lab.sh("backend:0", FIREWALL)
    fleet.lab.sh("backend:0", f"sysctl net.netfilter.nf_conntrack_tcp_timeout_established={2 if trigger else 600}")
    time.sleep(HOST_CHECK_S)
    calls = [Call(phone) for phone in fleet.dial(phones_at_ports(fleet))]
    time.sleep(4)
    for call in calls:
        call.lines.close()
        vanish(call.connection)
    phones = phones_at_ports(fleet)
    begin_dialling(fleet, phones)
    done = connected(phones, 20)
    assert len(done) == 8, f"BROKEN: {len(done)} of 8 phones connected in 20 s"
