"""C10. A gate is started by hand, with no --pin-dir. While its process is down, the server closes a socket and the
host's firewall drops the RST. The gate then took the socket for one that is being moved, and left its phone untold."""

import socket
import struct

import pytest

from hosts import BACKENDS, IPV4
from site_kit import site  # noqa: F401


def test_a_gate_with_no_options_hears_of_an_end_while_its_process_is_down(site):  # noqa: F811
    site.start()
    phone, server = site.both_ends(IPV4)
    phone.send(b"hello")
    assert server.recv(99) == b"hello"
    site.sh(BACKENDS[0], """kill -9 $(cat /run/gate.pid); sleep 0.5
        nft 'table ip quiet { chain out { type filter hook output priority 0; tcp flags rst drop; }; }'""")
    server.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    server.close()
    site.launch(BACKENDS[0], "gate")
    phone.settimeout(15)
    phone.send(b"again")
    with pytest.raises(ConnectionResetError):
        phone.recv(99)
