"""The link from the router to one balancer loses large packets. BFD passes, so unless that link is measured, the
balancer stays in service and its phones hang. In the control the packets are all small."""

from balancer_kit import TRIGGER

SCENARIO = """
duration_s = 14
fleet = {balancers = 3, backends = 2}
traffic = {connections = 200, packets_per_s = 400, payload_bytes = [40, %d]}
event = [{at_s = 1, do = "lose", target = "router", from = ["balancer:0"], share = 1, over_bytes = 1200, for_s = 12}]
"""


@TRIGGER
def test_no_phone_hangs_behind_a_link_that_loses_large_packets(run_scenario, trigger):
    report = run_scenario(SCENARIO % (1300 if trigger else 200))
    assert report["broken"] == 0, f"BROKEN: {report['broken_by_cause']}"
