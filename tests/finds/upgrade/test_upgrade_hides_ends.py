"""C4, N15. A gate answers lookups while its programs load, and lists each socket that it looks at as living. In an
upgrade the filters are still 0.5.0's, which strike nothing off that list. So a socket that ended just then passed for a
moved one, and its phone was not reset for five minutes. In the control the gate restarts on the same release."""

import contextlib
import socket
import struct
import time

from clients_kit import TRIGGER, fates, take_port
from conftest import eventually
from move_kit import Attended, accept, talk
from releases import LabReleases
from wire import wired_lab

PHONES = 60


@TRIGGER
def test_a_phone_is_reset_though_its_socket_ended_in_the_gates_upgrade(tmp_path, monkeypatch, trigger):
    releases = LabReleases(tmp_path, monkeypatch, "old")
    releases.choose("new", "balancer")
    releases.choose("old" if trigger else "new", "gate")
    with wired_lab(tmp_path / "lab") as fleet:
        listener = Attended(fleet, *take_port(fleet))
        listener.settimeout(20)
        eventually(lambda: fleet.gate_metric(0, "accepting") == 1)
        phones = fleet.phones(PHONES, timestamps=False)
        servers = [accept(listener, *fleet.dial([phone])) for phone in phones]
        assert all(map(talk, phones, servers))
        releases.choose("new", "gate")
        with fleet.losing(received="meta l4proto tcp"):
            fleet.lab.do("rehash")  # So that their next packets need lookups.
            fleet.lab.do("kill", "gate:0")
            fleet.lab.do("start", "gate:0")
            for phone, server in zip(phones, servers):
                phone.send(b"?")
                server.settimeout(20)
                assert server.recv(1) == b"?"
                server.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
                server.close()
                time.sleep(0.01)
        for phone in phones:
            with contextlib.suppress(ConnectionResetError):  # Its retransmission may have drawn the reset already.
                phone.send(b"hello?")
        assert fates(phones, 15)["reset"] == PHONES, "BROKEN: phones spoke to aborted connections, and were not reset"
