"""B5, C1. A firewall rule on every balancer drops UDP 6081. Each hears nobody, as it would if it alone were cut off, so
all withdraw. Stamped connections need only the data port, and yet they hang. In the control one balancer has the rule,
and the others take its phones."""

import time

from balancer_kit import TRIGGER, fates, own_fleet  # noqa: F401

RULE = "table inet mistake { chain in { type filter hook input priority 0; udp dport 6081 drop; }; }"


@TRIGGER
def test_stamped_phones_outlast_a_blocked_control_port(fleet, trigger):
    calls = fleet.calls(30)
    for index in range(3 if trigger else 1):
        fleet.lab.exec(f"balancer:{index}", "nft", RULE)
    time.sleep(12)
    seen = fates(calls, 8)
    assert seen == {"answered": 30}, f"BROKEN: ECMP holds {fleet.lab.ecmp()}, and 30 connections are {seen}"
