"""C1. Two services share an address, on different pools. A host then calls its own server from its own address, where
it would have used the service's, and the gate takes such a call for a phone's or for one to another backend. In the
control the second service has an address of its own."""

import socket

import pytest
from scapy.layers.inet import IP, TCP

from site_kit import MEDIA4, MEDIA6, TRIGGER, site  # noqa: F401
from gate_kit import fate, fates
from hosts import BACKENDS, IPV4, IPV6, ROUTER

CHAT, MEDIA, _ = BACKENDS
TCP_REPAIR, TCP_REPAIR_QUEUE, TCP_QUEUE_SEQ = 19, 20, 21
RECEIVE_QUEUE, QUIETLY_OFF = 1, -1


@pytest.fixture
def addresses(site, trigger):  # noqa: F811
    ipv4, ipv6 = (IPV4, IPV6) if trigger else (MEDIA4, MEDIA6)
    site.start()
    site.start_gate(CHAT)
    site.start_gate(MEDIA, ports=[8443])
    site.operate(f"backend add {CHAT}")
    site.operate(f"service add media --ipv4 {ipv4} --ipv6 {ipv6} --ports 8443 --pool media")
    site.operate(f"backend add {MEDIA} --pool media --wait")
    return [ipv4, ipv6]


@TRIGGER
def test_a_drain_leaves_them_alone(site, addresses):  # noqa: F811
    calls = site.calls(MEDIA, addresses, 8443)
    site.operate(f"backend drain {MEDIA} --deadline-s 2 --force --wait")
    found = fates(calls)
    assert found == {"works": 2}, f"BROKEN: {found}"


@TRIGGER
def test_they_open_by_a_syn_cookie(site, addresses):  # noqa: F811
    site.sh(MEDIA, "sysctl net.ipv4.tcp_syncookies=2")  # As when the listener's queue of SYNs is full.
    try:
        found = {call.backend for call in site.calls(MEDIA, addresses, 8443)}
    except TimeoutError:
        found = "hangs"
    assert found == {MEDIA}, f"BROKEN: {found}"


@TRIGGER
def test_no_other_host_can_reset_them(site, addresses):  # noqa: F811
    [call] = site.calls(MEDIA, addresses[:1], 8443)
    end = call.connection
    end.setsockopt(socket.IPPROTO_TCP, TCP_REPAIR, 1)
    end.setsockopt(socket.IPPROTO_TCP, TCP_REPAIR_QUEUE, RECEIVE_QUEUE)
    expected = end.getsockopt(socket.IPPROTO_TCP, TCP_QUEUE_SEQ) % 2**32
    end.setsockopt(socket.IPPROTO_TCP, TCP_REPAIR, QUIETLY_OFF)

    source, port = end.getsockname()
    forged = IP(src=addresses[0], dst=source) / TCP(sport=8443, dport=port, seq=expected, flags="R")
    [raw] = site.sockets(ROUTER, [socket.AF_INET], socket.SOCK_RAW, socket.IPPROTO_RAW)
    raw.sendto(bytes(forged), (MEDIA, 0))
    site.sh(ROUTER, "sleep 0.3")
    found = fate(call)
    assert found == "works", f"BROKEN: {found}"
