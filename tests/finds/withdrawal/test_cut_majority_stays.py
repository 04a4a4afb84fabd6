"""B5, C1. Two balancers of three are cut off from one backend of three, and from their peers, so they have no detour.
Under half of the balancers do better, and if both stay in ECMP, that backend's phones that hash to them hang. In the
control only one is cut off. In the second test the lost backend is one of eight. In the third only a quarter of the
balancers do better, which is too few to leave every phone to once the fleet is busy."""

import time

import pytest

from balancer_kit import TRIGGER, fates, own_fleet, wired  # noqa: F401
from known import known_issue


@TRIGGER
def test_phones_are_served_while_most_balancers_lack_a_backend_and_a_detour(fleet, trigger):
    calls = fleet.mixed_calls(25)
    fleet.lab.do("partition", "balancer:0", "from=backend:0,balancer:1-2", "for_s=120")
    if trigger:
        fleet.lab.do("partition", "balancer:1", "from=backend:0,balancer:2", "for_s=120")
    time.sleep(5)
    seen = fates(calls, 15)
    assert seen == {"answered": 100}, f"BROKEN: 20 s into the cut ECMP holds {fleet.lab.ecmp()}, and calls are {seen}"


@TRIGGER
def test_phones_are_served_while_most_balancers_lack_one_backend_of_many(tmp_path, trigger):
    with wired(tmp_path / "lab", backends=8) as fleet:
        calls = fleet.mixed_calls(40)
        fleet.lab.do("partition", "balancer:0", "from=backend:0,balancer:1-2", "for_s=120")
        if trigger:
            fleet.lab.do("partition", "balancer:1", "from=backend:0,balancer:2", "for_s=120")
        time.sleep(5)
        seen = fates(calls, 15)
        assert seen == {"answered": 160}, f"BROKEN: ECMP holds {fleet.lab.ecmp()}, and calls are {seen}"


@pytest.mark.parametrize("is_busy", [False, pytest.param(True, marks=known_issue("Balancers that stay"))])
def test_phones_are_served_while_three_balancers_of_four_lack_one_backend_of_many(tmp_path, is_busy):
    with wired(tmp_path / "lab", balancers=4, backends=8) as fleet:
        calls = fleet.mixed_calls(25)
        if is_busy:
            fleet.lab.do("flood", "kind=ack", "flows=450000", "for_s=15")
        fleet.lab.do("partition", "balancer:0-2", "from=backend:0,balancer:3", "for_s=120")
        seen = fates(calls, 10)
        assert seen == {"answered": 100}, f"BROKEN: ECMP holds {fleet.lab.ecmp()}, and calls are {seen}"
