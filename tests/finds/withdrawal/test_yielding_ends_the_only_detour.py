"""B5, L7, L8. Two balancers of three are cut off from the backends, and detour through the third. Trigger: its firewall
lacks a new port that nobody uses yet. It leaves its phones to the two and relays nothing, so every phone of the old
port hangs for as long as the cut lasts."""

import time

import hosts
from balancer_kit import TRIGGER, Ipv4Phones
from conftest import eventually
from hosts import BALANCERS, NEW_FLEET, OPERATOR, ROUTER

site = hosts.site


@TRIGGER
def test_a_balancer_does_not_yield_to_those_that_depend_on_it(site, trigger):
    site.follow(*NEW_FLEET)
    eventually(lambda: site.next_hops() == [3, 3])
    phones = Ipv4Phones(site)
    assert phones.failures("idle 30") == []
    cut = "{ " + ", ".join(BALANCERS[1:]) + " }"
    site.sh(ROUTER, "nft 'table ip cut { chain it { type filter hook forward priority 0; "
                    f"ip saddr {cut} ip daddr 10.1.0.0/24 drop; ip daddr {cut} ip saddr 10.1.0.0/24 drop; }}; }}'")
    if trigger:
        site.sh(BALANCERS[0], "nft 'table inet wall { chain out { type filter hook forward priority 0; policy drop; "
                              "tcp dport 1883 accept; }; }'")
    time.sleep(2)
    assert phones.failures("check") == []
    site.sh(OPERATOR, "hover settings --add-port 8443")
    time.sleep(9)
    failures = phones.failures("check")
    assert not failures, (f"BROKEN: {len(failures)} of 30 phones on the old port had no answer for 20 s\n"
                          + site.sh(OPERATOR, "hover status", check=False))
