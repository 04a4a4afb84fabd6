"""C7, C10. A backend with a firewall answers every SYN with a cookie, or strips the SACK option from SYNs. Its socket
then sends no SACK, though the gate has promised the phone that it would. The phone ignores the duplicate ACKs, and its
upload crawls on a lossy path. In the control the host has turned SACK off by its sysctl, which the gate knows of."""

import itertools
import time

import pytest

from clients_kit import HOST_CHECK_S, TRIGGER, Echo, Radio, fates, own_wire, take_port  # noqa: F401

WALL = "nft 'table inet wall { chain in { type filter hook input priority 0; %s; }; }'"
HOSTS = {"cookies": "sysctl net.ipv4.tcp_syncookies=2; " + WALL % "ct state invalid drop",
         "stripped": WALL % "tcp flags syn reset tcp option sack-perm"}
UPLOAD = b"y" * 900_000 + b"\n"


@TRIGGER
@pytest.mark.parametrize("host", HOSTS)
def test_an_upload_outlasts_losses_on_a_host_that_declines_sack(fleet, host, trigger):
    server = Echo(fleet, *take_port(fleet))
    fleet.lab.sh("backend:0", HOSTS[host] + ("" if trigger else "; sysctl net.ipv4.tcp_sack=0"))
    time.sleep(HOST_CHECK_S)
    radio = Radio(fleet, 4, 0.01, "sysctl net.ipv4.tcp_timestamps=0 net.ipv4.tcp_wmem='4096 4000000 4000000'")
    counts = {}
    # Each phone loses every twentieth long segment that it sends.
    radio.loses = lambda packet, upward: (
        upward and len(packet) > 1000 and next(counts.setdefault(packet[20:22], itertools.count(1))) % 20 == 0)
    for phone in fleet.dial(radio.phones):
        phone.sendall(UPLOAD)
    seen = fates(radio.phones, 30)
    assert server.lines.count(UPLOAD) == 4, f"BROKEN: 30 s into 4 uploads of 900 kB, the phones were {seen}"
