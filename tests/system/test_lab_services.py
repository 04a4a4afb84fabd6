"""The lab's phones call several services, one of which is flooded, and each is reported on by itself."""

SCENARIO = """
duration_s = 6
fleet = {balancers = 2, backends = 6, services = 3}
event = [
  {at_s = 0.5, do = "flood", kind = "ack", service = 2, flows = 40000, for_s = 4},
  {at_s = 1, do = "surge", service = 1, connections = 100, for_s = 3},
  {at_s = 2, do = "drain", target = "backend:3"},
  {at_s = 3, do = "rehash"},
]

[traffic]
connections = 600
packets_per_s = 1200
mean_lifetime_s = 10
ipv6_share = 0.5
no_timestamps_share = 0.5
light_share = 0.5
"""


def test_every_service_keeps_its_phones_while_one_is_flooded(run_scenario):
    report = run_scenario(SCENARIO)
    assert report["ok"] and report["moved"] > 50, report["output"]
    messages = [service["added_wait_ms"]["messages"] for service in report["services"]]
    assert len(messages) == 3 and min(messages) > 100
    assert sum(messages) == report["added_wait_ms"]["messages"]
