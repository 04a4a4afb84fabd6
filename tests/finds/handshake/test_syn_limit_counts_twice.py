"""C1, C10. A backend's firewall limits the rate of SYNs. The gate plays each phone's SYN to the host twice, so the
firewall admits half as many as it says. Phones that are within the limit connect, and then hang or are reset."""

import time

import pytest

from gate_kit import TRIGGER, fates, fleet, report  # noqa: F401
from wire import Call

LIMIT = """nft 'table inet host { chain in { type filter hook input priority 0;
    ip saddr != 203.0.113.0/24 tcp dport %d tcp flags & (syn | ack) == syn counter\
    limit rate over 1/minute burst 10 packets %s;
    ct state established accept; }; }'"""


@TRIGGER
@pytest.mark.parametrize("verdict", ["drop", "reject with tcp reset"], ids=["drop", "reject"])
def test_phones_within_the_firewalls_limit_are_served(fleet, verdict, trigger):  # noqa: F811
    """The control's callers come to the same server under the same rule, but past no gate."""
    site = fleet()
    site.sh(LIMIT % (site.port, verdict))  # It spares the gate's probes.
    time.sleep(1.5)
    found = []
    for phone in site.phones(8):
        phone.settimeout(3)
        try:
            found.append((Call(site.dial([phone])[0]) if trigger else site.direct_call()).backend)
        except OSError as error:
            found.append(type(error).__name__)
    report(found, site.sh("nft list ruleset | grep -o 'counter packets [0-9]*'"))
    assert found == ["backend:0"] * 8, f"BROKEN: 8 phones under a limit of 10: {found}"


STRICT = """nft 'table inet host { chain in { type filter hook input priority 0;
    ip saddr 100.64.0.0/10 tcp flags & (syn | ack) == syn\
    limit rate over 1/minute burst %d packets reject with tcp reset;
    ct state established accept; tcp dport %d tcp flags & (syn | ack) != syn reject with tcp reset; }; }'"""


@TRIGGER
def test_a_phone_whose_second_syn_was_rejected_outlasts_a_silence(fleet, trigger):  # noqa: F811
    """The phone is served, but conntrack has seen a RST, and forgets the connection in 10 s."""
    site = fleet()
    site.sh(STRICT % (3 if trigger else 4, site.port))
    time.sleep(1.5)
    calls = site.calls(1) + site.calls(1)
    time.sleep(12)
    found = fates(calls, patience_s=4)
    assert found == {"works": 2}, f"BROKEN: 2 connections that had been answered: {found}"
