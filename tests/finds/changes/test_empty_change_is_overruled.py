"""B11, D4, D5. Two disks are lost, the last one lags, and the balancer with the newest set is down. The operator then
asks for what the old set already says, and is acknowledged. That opens no epoch, so the balancer's return reverses it.
In the control another change goes first."""

import time

import pytest
from conftest import eventually
from operator_kit import CASES, Plane


@CASES
@pytest.mark.parametrize("op, opposite, state", [("undrain", "drain", "active"), ("drain", "undrain", "draining")])
def test_an_acknowledged_request_outlasts_a_returning_balancer(tmp_path, op, opposite, state, trigger):
    with Plane(tmp_path) as plane:
        plane.bootstrap()
        plane.start_balancers()
        target, other = plane.backends(2)
        plane.change("add", [target, other])
        plane.change(op, [target])
        time.sleep(1)
        plane.stop(0)
        counter = plane.change(opposite, [target], nodes=(1, 2))["version"]["counter"]
        eventually(lambda: plane.counter_of_balancer() == counter)
        time.sleep(1)
        plane.kill("balancer0")
        plane.lose_disks(1, 2)
        plane.start(0, 1, 2)
        plane.wait_for_voters()

        if not trigger:
            plane.change("weight", [other], weight=2)
        said = plane.change(op, [target])  # The command would exit 1, since the balancer has not confirmed a drain.
        plane.start_balancers()
        eventually(lambda: plane.read("/v1/status")["balancers"][0]["up"])
        time.sleep(3)

        found = plane.members()[target]["state"]
        assert found == state, f"BROKEN: it is {found} after `{op}` was answered with {said}"
