"""L6, X7: an overloaded balancer stays in ECMP. Each balancer's process has 0.02 of a core, which is enough at rest. In
a flood its XDP program forwards as before, but the process renews its pulse late, so BFD goes unanswered and the
routers drop a balancer that works. The control has the same share of a core, and no flood."""

import pytest
from stress_kit import TRIGGER, starved_in_a_flood


@pytest.mark.alone
@TRIGGER
def test_a_busy_balancer_stays_in_ecmp(run_scenario, trigger):
    report = run_scenario(starved_in_a_flood(flood=trigger))
    assert not report["shortfalls"] and not report["costs"]["crashes"], report["output"]
    assert report["false_withdrawals"] == 0, f"BROKEN: {report['false_withdrawals']} false withdrawals in 12 s of flood"
