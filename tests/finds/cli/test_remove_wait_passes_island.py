"""B7, D1. Trigger: a backend and one balancer are cut off from all other nodes, but not from the router.
`remove --wait` succeeds once the controllers have given the backend up, though it still takes new phones.
In the control the balancer is not cut off from the controllers."""

import pytest
from record_kit import TRIGGER, small_fleet  # noqa: F401


@TRIGGER
@pytest.mark.parametrize("how", [("--deadline-s", "1"), ("--force",)], ids=["deadline", "force"])
def test_a_removal_does_not_succeed_while_an_island_takes_phones(small_fleet, how, trigger):  # noqa: F811
    wire = small_fleet
    wire.activate(0, 1, 2)
    for node in ("backend:0", "balancer:0") if trigger else ("backend:0",):
        wire.lab.do("partition", node, "from=control:0-2,balancer:1-2,backend:1-3", "for_s=90")
    done = wire.lab.exec("operator", "hover", "backend", "remove", "10.128.0.1", "--wait", *how, check=False)
    assert done.returncode == (1 if trigger else 0), f"BROKEN: {done.stdout}{done.stderr}"
    assert not trigger or "may still take new connections" in done.stderr
