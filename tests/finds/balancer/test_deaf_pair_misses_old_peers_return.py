"""B5, C1. The one balancer of 0.4.0 is stopped, and a firewall rule drops UDP 6081 on both upgraded ones, which rightly
stay. It returns and could carry everything, but they never hear of it. They stay in ECMP, where they can look nothing
up, and phones without stamps hang. In the control the third is upgraded too, and takes their phones."""

import time

from balancer_kit import TRIGGER, fates, wired
from conftest import eventually
from known import known_issue

from .test_blocked_control_port_empties_ecmp import RULE
from .test_deaf_pair_ignores_old_peer import THIRD, use_former_balancer

pytestmark = known_issue("Partitions")


@TRIGGER
def test_two_deaf_balancers_leave_when_one_of_an_earlier_release_returns(tmp_path, monkeypatch, trigger):
    if trigger:
        use_former_balancer(tmp_path / "former", monkeypatch)
    with wired(tmp_path / "lab") as fleet:
        fleet.lab.do("stop", "balancer:2", "for_s=8")
        eventually(lambda: THIRD not in fleet.lab.ecmp())
        calls = fleet.calls(60, timestamps=False)
        for index in 0, 1:
            fleet.lab.exec(f"balancer:{index}", "nft", RULE)
        eventually(lambda: THIRD in fleet.lab.ecmp(), patience_s=30)
        time.sleep(4)
        seen = fates(calls, 10)
        assert seen == {"answered": 60}, f"BROKEN: ECMP holds {fleet.lab.ecmp()}, and 60 connections are {seen}"
