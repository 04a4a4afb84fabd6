"""C1, H4. A backend sends some phones' replies by a second link, with a firewall mark and `ip rule add fwmark`. That
rule comes before the gate's, and the link has no guard, so replies leave with the host's own sequence numbers. Every
spliced phone hangs, and the backend reads as healthy."""

import time

from gate_kit import TRIGGER, fates, fleet, report  # noqa: F401

MARK = """nft 'table ip host { chain out { type route hook output priority mangle;
    ip daddr 100.64.0.0/10 meta mark set 7; }; }'"""


@TRIGGER
def test_phones_outlive_a_routing_rule_for_a_firewalls_mark(fleet, trigger):  # noqa: F811
    """With no priority, a new rule goes before all others. The control's comes after the gate's."""
    site = fleet()
    site.second_link("phone")
    site.sh(MARK + " && ip route add default via 10.9.0.2 table 100")
    time.sleep(1.5)
    calls = site.calls(4)
    site.sh("ip rule add fwmark 7 table 100" + ("" if trigger else " priority 20000"))
    time.sleep(3)
    old, new = fates(calls), site.served_by(site.phones(4), patience_s=10)
    health = site.lab.hover("backend", "list")["backends"][0]["health"]
    report(old, new, health)
    assert old == {"works": 4} and None not in new, \
        f"BROKEN: open connections: {old}; new ones: {new}; the backend's health is {health}"
