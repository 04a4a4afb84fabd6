"""C1, C10. A backend's firewall has a strict reverse-path rule, as firewalld has for IPv6 by default. It finds that
the way back from the service's address leads into `hover0`, so it drops every phone's packets."""

import time

import pytest

from gate_kit import TRIGGER, fates, fleet, report  # noqa: F401

FIREWALL = "nft 'table inet host { chain in { type filter hook prerouting priority 10; %s drop; }; }'"
RULES = {"firewalld": FIREWALL % "meta nfproto ipv6 fib saddr . mark . iif oif missing",
         "both-families": FIREWALL % "fib saddr . iif oif missing"}


@TRIGGER
@pytest.mark.parametrize("rule", RULES)
def test_phones_pass_a_firewall_that_checks_the_way_back(fleet, rule, trigger):  # noqa: F811
    """The control's rule asks only for some way back. Either lets in a caller that passes no gate."""
    site = fleet()
    site.sh("ip -6 route replace default dev eth0")
    calls = site.mixed_calls(2)
    site.sh(RULES[rule] if trigger else RULES[rule].replace(" . iif", ""))
    time.sleep(2)
    assert site.direct_call().works()
    old, new = fates(calls), site.served_by(site.mixed_phones(2), patience_s=10)
    report(old, new)
    assert old == {"works": 8} and None not in new, f"BROKEN: open connections: {old}; new ones: {new}"
