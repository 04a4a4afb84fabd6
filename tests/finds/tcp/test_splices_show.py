"""C10. On a backend with a firewall, a server or a phone can tell that its connection is spliced."""

import socket
import time

import pytest

from gate_kit import fate, fleet  # noqa: F401
from known import known_issue
from move_kit import FIREWALL

pytestmark = known_issue("Backend hosts", at="BROKEN")
UPLOAD = "size " + "x" * 80_000


@pytest.fixture
def site(fleet):  # noqa: F811
    made = fleet()
    made.sh(FIREWALL + "; sysctl net.ipv4.tcp_rmem='4096 131072 6291456'")
    time.sleep(1.5)
    return made


def with_shrunk_buffers(site, count):
    calls = [call for ipv6 in (False, True) for call in site.calls(count // 2, ipv6, timestamps=False)]
    for call in calls:
        call.ask(f"set {socket.SOL_SOCKET} {socket.SO_RCVBUF} 1024")
    return calls


def test_a_server_keeps_the_small_buffer_that_it_asked_for(site):
    for call in with_shrunk_buffers(site, 2):
        assert fate(call, UPLOAD, str(len(UPLOAD) + 1), patience_s=30) == "works"
    assert "rb32768" not in site.sh("ss -Htnm sport = $HOVER_PORT"), "BROKEN: the gate raised SO_RCVBUF"


def test_uploads_to_shrunk_buffers_finish_while_the_gates_process_is_down(site):
    calls = with_shrunk_buffers(site, 32)
    with site.down("gate", 0):
        for call in calls:
            assert fate(call, UPLOAD, str(len(UPLOAD) + 1), patience_s=20) == "works", "BROKEN: an upload stalled"


def test_a_lost_first_reply_is_repeated_as_soon_as_without_a_gate(site):
    [phone] = site.dial(site.phones(1))
    time.sleep(0.3)
    sockets = site.sh(f"ss -Htni dport = {phone.getsockname()[1]}")
    assert "bbr" in sockets or "cubic" in sockets
    assert " rtt:" in sockets, f"BROKEN: with no round trip measured, the first timeout is 1 s: {sockets}"
