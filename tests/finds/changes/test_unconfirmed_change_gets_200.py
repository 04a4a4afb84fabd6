"""B7, D1. A gate and a balancer are cut off together, and go on taking phones. The API answered a drain with a plain
200, and a service's removal asked no gate at all. In the controls nothing is cut off."""

import pytest
from limits_kit import TRIGGER, Fleet

IT = "10.128.0.1"
CHANGES = {"drain": ({"backends": [IT]}, ["backend", "drain", IT]),
           "remove_service": ({"service": "media"}, ["service", "remove", "media"])}


@TRIGGER
@pytest.mark.parametrize("op", CHANGES)
def test_a_change_that_may_not_be_in_force_says_so(lab, op, trigger):
    fleet = Fleet(lab, balancers=2, backends=2)
    fields, command = CHANGES[op]
    fleet.must("add_service", service="media", ipv4="192.0.2.77", ports=[443])
    for node in ["backend:0", "balancer:0"] * trigger:
        fleet.lab.do("partition", node, "from=control:all,balancer:1,backend:1", "for_s=30")
    status, answer = fleet.change(op, force=op == "drain", **fields)
    assert (status, answer["unconfirmed"]) == ((202, [IT]) if trigger else (200, [])), f"BROKEN: {status} {answer}"
    again = fleet.hover(*command, *["--force"] * (op == "drain"))
    assert (again.returncode, "the change stands" in again.stderr) == (trigger, trigger)
