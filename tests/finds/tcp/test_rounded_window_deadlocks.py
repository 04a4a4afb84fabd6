"""C1, C10. A phone uploads while its server is busy writing a long answer, on a backend with a firewall. The splice
rounds the host's last few bytes of window up to 1,024, so the phone sends past the edge. Its ACKs are then out of the
window, the server's write never ends, and neither side moves again. Nothing is lost on the way."""

import socket
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from gate_kit import TRIGGER, fleet, report  # noqa: F401
from wire import Call

FIREWALL = "nft 'table inet host { chain in { type filter hook input priority 0; ct state established accept; }; }'"
UPLOAD = b"size " + b"x" * 400_000 + b"\n"


def outcome(connection):
    connection.settimeout(20)
    connection.setsockopt(socket.SOL_SOCKET, 32, 1 << 20)  # SO_SNDBUFFORCE
    call = Call(connection)
    connection.sendall(b"blob 8000000\n" + UPLOAD)
    time.sleep(3)
    try:
        call.hear()
        return "served" if call.hear()[1] == str(len(UPLOAD)) else "wrong"
    except OSError as error:
        return type(error).__name__


@TRIGGER
@pytest.mark.parametrize("buffer", [None, 4096], ids=["default-buffer", "small-buffer"])
def test_a_phone_may_upload_while_its_server_writes(fleet, buffer, trigger):  # noqa: F811
    """The control's callers come to the same server through the same firewall, but past no gate."""
    site = fleet(options=[(socket.SOL_SOCKET, socket.SO_RCVBUF, buffer)] if buffer else [])
    site.sh(FIREWALL + "; sysctl net.ipv4.tcp_rmem='4096 131072 6291456'")  # The default of Linux 6.12.
    time.sleep(1.5)
    phones = site.mixed_phones(4) if trigger else site.sockets("operator", 16, socket.AF_INET, socket.SOCK_STREAM)
    for phone in phones:
        phone.connect(site.service_for(phone) if trigger else (site.lab.address("backend:0"), site.port))
    with ThreadPoolExecutor(len(phones)) as pool:
        found = list(pool.map(outcome, phones))
    counts = {name: found.count(name) for name in set(found)}
    report(counts)
    assert counts == {"served": 16}, f"BROKEN: 16 connected phones: {counts}"
