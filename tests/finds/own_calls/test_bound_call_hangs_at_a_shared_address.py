"""C1, N27. A host's calls to a service are bound to its uplink (SO_BINDTODEVICE), as by `curl --interface eth0`. They
hang once the host gets that service's address. In the control they are not bound."""

import socket
import time

import pytest

from site_kit import PORT, STRICT_FIREWALL, TRIGGER, site  # noqa: F401
from gate_kit import fates
from hosts import BACKENDS, IPV4, IPV6
from wire import Call

CHAT, MEDIA, _ = BACKENDS


@TRIGGER
def test_bound_calls_outlive_a_split(site, trigger):  # noqa: F811
    site.start()
    site.start_gate(CHAT)
    site.operate(f"backend add {CHAT} --wait")
    phones = site.sockets(MEDIA, [socket.AF_INET, socket.AF_INET6] * 5)
    for phone, address in zip(phones, [IPV4, IPV6] * 5):
        if trigger:
            phone.setsockopt(socket.SOL_SOCKET, socket.SO_BINDTODEVICE, b"eth0")
        phone.settimeout(10)
        phone.connect((address, PORT))
    calls = [Call(phone) for phone in phones]
    site.start_gate(MEDIA, ports=[8443])
    site.operate(f"service add media --ipv4 {IPV4} --ipv6 {IPV6} --ports 8443 --pool media")
    site.operate(f"backend add {MEDIA} --pool media --wait")
    time.sleep(1)
    found = [fates(calls[0::2]), fates(calls[1::2])]
    assert found == [{"works": 5}] * 2, f"BROKEN: IPv4 and IPv6 calls: {found}"


@pytest.mark.parametrize("address", [IPV4, IPV6])
def test_a_bound_call_passes_a_reverse_path_check(site, address):  # noqa: F811
    site.start()
    site.start_gate(CHAT)
    site.operate(f"backend add {CHAT} --wait")
    site.sh(MEDIA, STRICT_FIREWALL)
    site.start_gate(MEDIA)
    [phone] = site.sockets(MEDIA, [socket.AF_INET6 if ":" in address else socket.AF_INET])
    phone.setsockopt(socket.SOL_SOCKET, socket.SO_BINDTODEVICE, b"eth0")
    phone.settimeout(3.5)
    assert phone.connect_ex((address, PORT)) == 0, "BROKEN: the call hung"
    assert Call(phone).backend == CHAT
