"""C1, C10. On a backend with a firewall, a server shrinks each receive buffer once it has accepted the connection. The
phones repeat their first flights through windows that the splice has rounded up, and lose a part of each. Those without
timestamps double their timeout every time, so one upload in five all but stops."""

import socket
import time

from gate_kit import fate, fleet  # noqa: F401
from move_kit import FIREWALL

UPLOAD = "size " + "x" * 80_000


def test_phones_without_timestamps_finish_their_uploads_to_shrunk_buffers(fleet):  # noqa: F811
    site = fleet()
    site.sh(FIREWALL + "; sysctl net.ipv4.tcp_rmem='4096 131072 6291456'")  # The default of Linux 6.12.
    time.sleep(1.5)
    calls = [call for ipv6 in (False, True) for call in site.calls(16, ipv6, timestamps=False)]
    for call in calls:
        call.ask(f"set {socket.SOL_SOCKET} {socket.SO_RCVBUF} 1024")
    for call in calls:  # Phones that all upload at once stall less often.
        found = fate(call, UPLOAD, str(len(UPLOAD) + 1), patience_s=30)
        assert found == "works", f"BROKEN: a connected phone {found}\n" + site.sh("ss -Htnmi sport = $HOVER_PORT")
