"""The lab loses a whole zone, with firewalls and settings, and measures how long its phones were offline."""

SCENARIO = """
duration_s = 18
event = [{at_s = 4, do = "crash", target = "zone:1"}, {at_s = 5, do = "remove", target = "zone:1", force = true}]

[fleet]
balancers = 3
backends = 6
zones = 3
firewall = true
max_connections = 1000
settings = "--slow-start-s 1"

[traffic]
connections = 600
packets_per_s = 1200
ipv6_share = 0.5
patience_s = 10
light_share = 0.9
"""


def test_a_lost_zones_phones_are_counted_until_they_are_back(run_scenario):
    report = run_scenario(SCENARIO)
    assert report["ok"], report["output"]
    offline = report["offline_ms"]
    assert 140 < offline["phones"] == report["lost_with_backend"] < 260
    assert 1000 < offline["p50"] < 14000
    assert report["peak_load"] >= 1


def test_light_phones_outlast_loss_reused_ports_and_a_rehash(run_scenario):
    report = run_scenario("""
        duration_s = 5
        event = [{at_s = 2, do = "rehash"}]
        fleet = {balancers = 2, backends = 3}

        [traffic]
        connections = 1000
        packets_per_s = 3000
        light_share = 1
        mean_lifetime_s = 5
        vanish_share = 0.3
        payload_bytes = [40, 4000]
        ipv6_share = 0.5
        no_timestamps_share = 0.5
        idle_share = 0.3
        loss = 0.01
        rtt_ms = [5, 30]
    """)
    assert report["ok"] and report["calls"] > 1500 and report["moved"] > 100, report["output"]
