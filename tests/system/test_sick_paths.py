"""Phones are served although the fabric loses some paths, or all large packets."""

import pytest

SCENARIO = """
duration_s = 15
[fleet]
balancers = 2
backends = 2
[traffic]
connections = 200
packets_per_s = 400
payload_bytes = [40, 1300]
ipv6_share = 0.5
[[event]]
at_s = 1
do = "lose"
target = "balancer:all"
from = ["backend:0"]
for_s = 13
"""


@pytest.mark.parametrize("loss", ["share = 0.125\nby_path = true", "share = 1.0\nover_bytes = 1200"],
                         ids=["paths", "large"])
def test_no_phone_hangs_on_a_path_that_polls_do_not_take(run_scenario, loss):
    report = run_scenario(SCENARIO + loss)
    assert report["broken"] == 0 and report["exit_code"] == 0, report["output"]
