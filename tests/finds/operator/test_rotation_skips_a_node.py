"""K4. One gate misses `hover keys add`. `hover keys use` still succeeds, and that gate is cut off once the others
have reloaded. In the control every node gets every step."""

import time

import pytest
from known import known_issue
from test_on_call import NODES, reload_keys


@known_issue("Steps that only the manual guards", at="BROKEN")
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
