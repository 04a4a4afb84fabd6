"""The lab's final check must not break connections by overloading the lab's own router."""

# Asked at the check's full rate, these long messages are several times what the one router carries.
SCENARIO = """
duration_s = 2
fleet = {balancers = 2, backends = 4}

[traffic]
connections = 20_000
packets_per_s = 2000
payload_bytes = [16000, 16000]
"""


def test_the_final_check_waits_for_a_router_that_is_behind(run_scenario):
    report = run_scenario(SCENARIO)
    assert report["broken"] == 0 and report["connections"] == 20_000, report["output"]
