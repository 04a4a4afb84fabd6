"""C1. A firewall rule on every balancer drops UDP 6081, where gates send their answers. Connections without stamps hang
once the router moves them to another balancer. In the control one balancer has the rule, and leaves."""

from balancer_kit import TRIGGER, fates, own_fleet  # noqa: F401
from conftest import eventually

RULE = "table inet mistake { chain in { type filter hook input priority 0; udp dport 6081 drop; }; }"


@TRIGGER
def test_phones_without_stamps_outlast_a_blocked_control_port(fleet, trigger):
    calls = fleet.calls(90, timestamps=False)
    fleet.lab.hover("backend", "drain", fleet.lab.address("backend:0"))  # So that the table does not lead to it.
    for index in range(3 if trigger else 1):
        fleet.lab.exec(f"balancer:{index}", "nft", RULE)
    eventually(lambda: "nothing reaches its control port" in fleet.lab.sh("operator", "hover status", check=False))
    fleet.lab.do("rehash")
    seen = fates(calls, 8)
    assert seen == {"answered": 90}, f"BROKEN: ECMP holds {fleet.lab.ecmp()}, and 90 connections are {seen}"
