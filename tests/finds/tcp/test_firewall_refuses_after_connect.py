"""C1. A backend's firewall refuses a phone. The gate answers the SYN before the firewall has seen it, so `connect`
returns, and the phone then hangs. In the control it calls the backend's own address, which passes no gate."""

import socket

from hosts import BACKENDS, IPV4, PHONES
from known import known_issue
from site_kit import PORT, TRIGGER, site  # noqa: F401

HOST = BACKENDS[0]


@known_issue("Backend hosts", at="BROKEN")
@TRIGGER
def test_a_phone_that_the_firewall_refuses_never_connects(site, trigger):  # noqa: F811
    site.start()
    site.start_gate(HOST)
    site.operate(f"backend add {HOST} --wait")
    site.sh(HOST, "nft 'table ip ban { chain in { type filter hook input priority 0; "
                  f"ip saddr {PHONES} tcp flags syn drop; }}; }}'")
    [phone] = site.sockets(PHONES, [socket.AF_INET])
    phone.settimeout(2)
    assert phone.connect_ex((IPV4 if trigger else HOST, PORT)) != 0, "BROKEN: a banned phone has connected"
