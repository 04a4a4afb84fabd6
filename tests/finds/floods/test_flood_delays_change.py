"""B12, X6: a change reaches every reachable balancer within 3 s. Each balancer's process has 0.015 of a core, and the
table has 262,139 slots, as Kestrel's has. In a flood the fakes' claims and lookups take that share first, and a new
weight is not in force for over 3 s. The control has the same share of a core, and no flood."""

import pytest
from stress_kit import TRIGGER, starved_in_a_flood
from known import known_issue

pytestmark = known_issue("Floods")

CHANGES = "".join(f'{{at_s = {at}, do = "weight", target = "backend:1", weight = {300 + at}}},' for at in (4, 8, 12))


@pytest.mark.alone
@TRIGGER
def test_a_change_spreads_in_3_s_during_a_flood(run_scenario, trigger):
    report = run_scenario(starved_in_a_flood(flood=trigger, cpu=0.015, fleet="weights = [1, 300]", events=CHANGES))
    assert not report["shortfalls"] and not report["costs"]["crashes"], report["output"]
    assert report["worst_propagation_ms"] <= 3000, f"BROKEN: a change took {report['worst_propagation_ms']:.0f} ms"
