"""K4. One gate misses `hover keys add`. `hover keys use` still succeeded, and that gate was cut off once the
others had reloaded. In the control every node gets every step."""

import time

import pytest
from test_on_call import NODES, reload_keys


@pytest.mark.parametrize("trigger", [True, False], ids=["trigger", "control"])
def test_a_step_is_refused_or_cuts_no_node_off(lab, trigger):
    fleet = lab(backends=2)
    for step in "add", "use":
        if fleet.exec("operator", "hover", "keys", step, check=False).returncode != 0:
            assert trigger and step == "use"
            break
        for node in NODES:
            if node != "backend:0" or not trigger:
                reload_keys(fleet, node)
    time.sleep(3)
    health = [one["health"] for one in fleet.hover("backend", "list")["backends"]]
    assert health == ["up", "up"], f"BROKEN: the backends are {health}"


def test_each_step_waits_for_the_node_that_lacks_the_last(lab):
    fleet = lab(backends=2)
    address = fleet.sh("backend:0", "echo $HOVER_ADDRESS").strip()
    fleet.exec("operator", "hover", "keys", "add")
    for step in "use", "retire":
        for node in NODES:
            if node != "backend:0":
                reload_keys(fleet, node)
        refusal = fleet.exec("operator", "hover", "keys", step, check=False)
        assert refusal.returncode == 1 and f"not loaded on {address}," in refusal.stderr, refusal
        reload_keys(fleet, "backend:0")
        assert fleet.exec("operator", "hover", "keys", step).stderr == ""
