"""C1. Two services share an address, on different pools. A host then calls its own server from its own address, where
it would have used the service's, and the gate takes such a call for a phone's or for one to another backend. In the
control the second service has an address of its own."""

import pytest

from site_kit import MEDIA4, MEDIA6, TRIGGER, site  # noqa: F401
from gate_kit import fates
from hosts import BACKENDS, IPV4, IPV6

CHAT, MEDIA, _ = BACKENDS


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
