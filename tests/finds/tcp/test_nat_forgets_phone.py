"""C4 in spirit; no document says that such a phone is left to time out. A NAT forgets an idle phone, and gives its next
packet a new port. Plain Linux answers that with a RST, and the phone reconnects at once. No gate ever had that 5-tuple,
so unless its stamp leads to the old one, the phone retransmits into silence for about 15 minutes."""

import time

import pytest

from clients_kit import TRIGGER, Radio, fates, own_wire  # noqa: F401
from wire import Call
from known import known_issue

PHONES = 20


@TRIGGER
@pytest.mark.parametrize("timestamps", [1, pytest.param(0, marks=known_issue("Phones that are never told"))])
def test_a_phone_that_its_nat_forgot_is_told(fleet, trigger, timestamps):
    radio = Radio(fleet, PHONES, phone_setup=f"sysctl net.ipv4.tcp_timestamps={timestamps}", nat_flags="fully-random")
    fleet.lab.sh("phone", f"sysctl net.netfilter.nf_conntrack_tcp_timeout_established={2 if trigger else 600}")
    calls = [Call(phone) for phone in fleet.dial(radio.phones)]
    time.sleep(4)
    fleet.lab.sh("phone", "sysctl net.netfilter.nf_conntrack_tcp_timeout_established=600")
    for call in calls:
        call.say("hello")
    seen = fates(radio.phones, 15)
    assert seen["silent"] == 0, f"BROKEN: {PHONES} phones spoke, and 15 s later: {seen}"
