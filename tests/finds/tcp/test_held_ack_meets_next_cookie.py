"""C1, C10. A backend's kernel answers every SYN with a cookie, and its firewall's program (NFQUEUE) is slow but keeps
packets in order. The host's cookie changes, as it does once a minute, between two SYNs of one splice. The first one's
ACK opens the socket, so the gate must translate by that number, though it has taken the second's since."""

import pytest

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


# Its queue, and the rule that changes the cookie, come before the proxy.
SYN_PROXY = """nft 'table inet proxy {
    chain raw { type filter hook prerouting priority raw; tcp dport '$HOVER_PORT' tcp flags syn notrack; }
    chain in { type filter hook input priority 20; iif lo accept
        tcp dport '$HOVER_PORT' ct state invalid,untracked synproxy mss 1400 wscale 7 timestamp sack-perm
        ct state invalid drop; }; }' && sysctl net.netfilter.nf_conntrack_tcp_loose=0"""


@pytest.mark.parametrize("twist", ["gate-restarts", "syn-proxy"])
def test_the_ack_of_an_answer_that_was_given_up_opens_a_socket_that_works(fleet, twist):
    """The firewall holds the first answer's ACK until the splice has begun again, and has taken another answer."""
    fleet.activate(0)
    program = Program(fleet)
    fleet.lab.sh("backend:0", SYN_PROXY if twist == "syn-proxy" else "sysctl net.ipv4.tcp_syncookies=2")
    fleet.lab.sh("backend:0", "iptables -A INPUT -i eth0 -p tcp --dport $HOVER_PORT -j NFQUEUE")
    eventually(lambda: fleet.gate_metric(0, "accepting") == 1)

    def held(flags):
        return [message for message in program.held if segment_in(message).flags == flags]

    phones = fleet.phones(1) + fleet.phones(1, timestamps=False)
    for port, phone in enumerate(phones, 3000):
        program.slow_port = port
        phone.bind(("", port))
        fleet.dial([phone])[0].send(b"hello\n")
        eventually(lambda: len(held("S")) >= 2)
        program.accept(held("S")[0])
        first_ack = eventually(lambda: held("A"))[0]
        eventually(lambda: segment_in(program.held[-1]).flags == "S")
        with fleet.losing(sent=f"tcp sport {port}"):
            fleet.lab.sh("backend:0", NEXT_COOKIE % port)
            program.accept(held("S")[1])
            eventually(lambda: segment_in(held("A")[-1]).ack != segment_in(first_ack).ack)
            if twist == "gate-restarts":
                fleet.restart("gate", 0)
            program.accept(first_ack)
            eventually(lambda: fleet.lab.sh("backend:0", f"ss -Htn state connected dport = {port}"))
            program.held.clear()
            program.catch_up()
    found = fates(phones, 25)
    assert found["answered"] == 2, f"BROKEN: 25 s after their sockets opened, 2 connected phones: {found}"
