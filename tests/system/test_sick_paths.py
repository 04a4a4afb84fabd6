"""Phones are served although the fabric loses some paths, or all large packets."""

import re

import pytest
from conftest import BIN, SCENARIOS, eventually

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


def test_status_doctor_and_metrics_name_each_sick_path_and_its_remedy(lab):
    fleet = lab(balancers=3, backends=6)
    fleet.do("lose", "balancer:0", "from=backend:0", "share=0.4", "for_s=60")
    fleet.do("lose", "balancer:all", "from=backend:1", "share=0.4", "for_s=60")
    config = fleet.dir / "fleet/fleet.toml"
    for backend, remedy, words in [("backend:0", "detour", "a peer carries the packets"),
                                   ("backend:1", "no_new_connections", "the backend gets no new connections")]:
        address = fleet.address(backend)
        labels = f'backend="{address}",remedy="{remedy}"'
        line = re.compile(f"the way to backend {address} loses .*% of packets.*: {words}")
        eventually(lambda: line.search(fleet.sh("operator", "hover status", check=False)))
        eventually(lambda: labels in fleet.sh("balancer:0", "curl -s http://$HOVER_ADDRESS:6083/metrics"))
        eventually(lambda: labels in fleet.sh("balancer:0", f"{BIN}/hover doctor --config {config}", check=False))


@pytest.mark.apart
def test_waits_end_with_an_overload_of_the_links_and_no_balancer_leaves(run_scenario):
    report = run_scenario(SCENARIOS / "congestion/links-75.toml")
    waits, afterwards = report["waits_by_second"], slice(14, None)
    assert sum(waits["over_100_ms"][6:12]) > 1000, "the links were not full"
    assert sum(waits["over_100_ms"][afterwards]) < sum(waits["messages"][afterwards]) / 50, waits
    assert report["false_withdrawals"] == 0, report["output"]
