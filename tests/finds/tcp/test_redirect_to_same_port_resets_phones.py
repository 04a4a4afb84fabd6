"""H4, C1. NAT on a backend changes an address of its phones' packets, and leaves the port. `-j REDIRECT` does that on
the servers of many direct-return services. The backend reads as healthy and keeps its share, and each of those phones
is reset after `connect` has returned."""

import time

import pytest

from gate_kit import TRIGGER, fleet, report  # noqa: F401

NAT = "nft 'table ip host { chain in { type nat hook %s; tcp dport 5222 %s; }; }'"
RULES = {"redirect": NAT % ("prerouting priority dstnat", "redirect"),
         "source": NAT % ("input priority 100", "snat to 10.0.8.1")}


@TRIGGER
@pytest.mark.parametrize("rule", RULES)
def test_a_backend_that_translates_addresses_serves_phones_or_is_left_out(fleet, rule, trigger):  # noqa: F811
    """The control's rule is for another port."""
    site = fleet(backends=2)
    site.sh(RULES[rule] if trigger else RULES[rule].replace("5222", "5223"))
    assert site.direct_call().works()
    time.sleep(4)
    unserved = site.served_by(site.phones(40), patience_s=8).count(None)
    listed = site.lab.hover("backend", "list")["backends"][0]
    report(unserved, listed["health"])
    assert unserved == 0, f"BROKEN: {unserved} of 40 new IPv4 phones were not served, while the backend's health is " \
        f"{listed['health']}"
