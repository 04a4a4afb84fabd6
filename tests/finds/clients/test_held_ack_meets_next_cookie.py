"""C1, C10. A backend's kernel answers every SYN with a cookie, and its firewall's program (NFQUEUE) is slow but keeps
packets in order. The host's cookie changes, as it does once a minute, between two SYNs of one splice. The first one's
ACK opens the socket, so the gate must translate by that number, though it has taken the second's since."""

from clients_kit import TRIGGER, fates, own_wire  # noqa: F401
from conftest import eventually

from .test_host_answers_splice_twice import Program, segment_in

# A cookie holds the segment size, so this changes it with no wait for the next minute.
NEXT_COOKIE = """nft 'table inet later { chain in { type filter hook input priority 10;
    tcp sport %d tcp flags syn tcp option maxseg size set 1220; }; }'"""


@TRIGGER
def test_a_phone_is_served_though_the_hosts_cookie_changes_within_its_splice(fleet, trigger):
    """In the control the rule is for another port."""
    fleet.activate(0)
    program = Program(fleet)
    fleet.lab.sh("backend:0", "sysctl net.ipv4.tcp_syncookies=2")
    fleet.lab.sh("backend:0", "iptables -A INPUT -p tcp --dport $HOVER_PORT -j NFQUEUE")
    fleet.lab.sh("backend:0", NEXT_COOKIE % 1)
    eventually(lambda: fleet.gate_metric(0, "accepting") == 1)
    phones = fleet.phones(2) + fleet.phones(2, timestamps=False)

    def flags():
        return "".join(str(segment_in(message).flags) for message in program.held)

    for port, phone in enumerate(phones, 3000):
        program.slow_port = port
        phone.bind(("", port))
        fleet.dial([phone])[0].send(b"hello\n")
        eventually(lambda: "SS" in flags())
        program.accept(program.held.pop(0))
        eventually(lambda: "AS" in flags())
        fleet.lab.sh("backend:0", NEXT_COOKIE % (port if trigger else 1))
        program.catch_up()
    found = fates(phones, 25)
    assert found["answered"] == 4, f"BROKEN: 25 s after the firewall caught up, 4 connected phones: {found}"
