"""C1. A firewall rule on every balancer drops UDP 6081, where gates send their answers. Connections without stamps hang
once the router moves them to another balancer. In the control one balancer has the rule, and leaves."""

import time

from balancer_kit import TRIGGER, balancer_metric, fates, own_fleet  # noqa: F401
from conftest import eventually

RULE = "table inet mistake { chain in { type filter hook input priority 0; udp dport 6081 drop; }; }"
COMPLAINT = "cannot forward: nothing reaches its control port"


@TRIGGER
def test_phones_without_stamps_outlast_a_blocked_control_port(fleet, trigger):
    calls = fleet.calls(90, timestamps=False)
    fleet.lab.hover("backend", "drain", fleet.lab.address("backend:0"))  # So that the table does not lead to it.
    deaf = 3 if trigger else 1
    for index in range(deaf):
        fleet.lab.exec(f"balancer:{index}", "nft", RULE)
    eventually(lambda: fleet.lab.sh("operator", "hover status", check=False).count(COMPLAINT) == deaf)
    fleet.lab.do("rehash")
    seen = fates(calls, 8)
    assert seen == {"answered": 90}, f"BROKEN: ECMP holds {fleet.lab.ecmp()}, and 90 connections are {seen}"


def test_phones_without_stamps_outlast_a_restart_behind_a_blocked_control_port(fleet):
    calls = fleet.calls(90, timestamps=False)
    assert fates(calls, 8) == {"answered": 90}
    for index in range(3):
        fleet.lab.exec(f"balancer:{index}", "nft", RULE)
    fleet.lab.do("kill", "balancer:all")
    fleet.lab.do("start", "balancer:all")
    eventually(lambda: all(balancer_metric(fleet, index, "claims") for index in range(3)))
    eventually(lambda: len(fleet.lab.ecmp()) == 3)
    assert "6081" in fleet.lab.sh("balancer:0", "nft list ruleset")
    fleet.lab.do("rehash")
    assert fates(calls, 8) == {"answered": 90}


def test_no_gate_seems_silent_once_the_port_is_opened(fleet):
    """The gates go on answering at the data port for two seconds."""
    fleet.lab.exec("balancer:0", "nft", RULE)
    eventually(lambda: COMPLAINT in fleet.lab.sh("operator", "hover status", check=False))
    eventually(lambda: balancer_metric(fleet, 0, "silent_backends") == 0)
    fleet.lab.exec("balancer:0", "nft", "delete table inet mistake")
    end = time.monotonic() + 2.5
    while time.monotonic() < end:
        assert balancer_metric(fleet, 0, "silent_backends") < 3
