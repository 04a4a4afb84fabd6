"""C1, C10. On a backend with a firewall, a server gives each connection a tiny receive buffer once it has accepted it.
The splice rounds the host's window of under 1,024 bytes down to nothing, so the phone never sends again, though the
server has read all that came."""

import socket
import time

from gate_kit import TRIGGER, fates, fleet, report  # noqa: F401

FIREWALL = "nft 'table inet host { chain in { type filter hook input priority 0; ct state established accept; }; }'"
UPLOAD = "size " + "x" * 80_000  # A little more than the first window.


@TRIGGER
def test_a_phone_may_upload_to_a_server_that_has_shrunk_its_buffer(fleet, trigger):  # noqa: F811
    """The control's callers come to the same server through the same firewall, but past no gate."""
    site = fleet()
    site.sh(FIREWALL + "; sysctl net.ipv4.tcp_rmem='4096 131072 6291456'")  # The default of Linux 6.12.
    time.sleep(1.5)
    calls = site.mixed_calls(1) if trigger else [site.direct_call() for _ in range(4)]
    for call in calls:
        call.ask(f"set {socket.SOL_SOCKET} {socket.SO_RCVBUF} 1024")
    found = fates(calls, UPLOAD, str(len(UPLOAD) + 1), patience_s=30)
    report(found, site.sh("ss -Htnmi sport = $HOVER_PORT"))
    assert found == {"works": 4}, f"BROKEN: 4 connected phones: {found}"
