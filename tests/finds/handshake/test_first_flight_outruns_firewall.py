"""C1, C10. A server keeps small receive buffers, and its host's firewall rejects what belongs to no connection. The
gate promises the phone a wide first window, while the firewall sees the host's own narrow one in the spliced handshake.
A first message that is longer than that is invalid to it, and the phone is reset."""

import socket
import time

import pytest

from gate_kit import TRIGGER, fleet, report  # noqa: F401

FIREWALL = """nft 'table inet host { chain in { type filter hook input priority 0;
    ct state established,related accept; tcp dport %d ct state new accept;
    tcp dport %d counter reject with tcp reset; }; }'"""


def outcome(connection, size):
    line = "size " + "x" * size
    try:
        connection.settimeout(5)
        connection.sendall(line.encode() + b"\n")
        return "served" if connection.recv(99).split() == [b"backend:0", b"%d" % (len(line) + 1)] else "closed"
    except OSError as error:
        return type(error).__name__


@TRIGGER
@pytest.mark.parametrize("buffer,size", [(4096, 12_000), (2048, 6000)])
def test_a_long_first_message_reaches_a_server_with_small_buffers(fleet, buffer, size, trigger):  # noqa: F811
    """The control's callers come to the same server through the same firewall, but past no gate."""
    site = fleet(options=[(socket.SOL_SOCKET, socket.SO_RCVBUF, buffer)])
    site.sh(FIREWALL % (site.port, site.port))
    time.sleep(1.5)
    found = []
    for phone in site.mixed_phones(5) if trigger else site.sockets("operator", 20, socket.AF_INET, socket.SOCK_STREAM):
        phone.connect(site.service_for(phone) if trigger else (site.lab.address("backend:0"), site.port))
        found.append(outcome(phone, size))
    counts = {name: found.count(name) for name in set(found)}
    report(counts, site.sh("nft list ruleset | grep -o 'counter packets [0-9]*'"))
    assert counts == {"served": 20}, f"BROKEN: 20 connected phones: {counts}"
