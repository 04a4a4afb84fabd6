"""N7. With half of the balancers down, such as one of two, a dead backend was never evicted, and nothing said why."""

import pytest
from resets_kit import address, members, server, within


@pytest.mark.parametrize("trigger", [True, False], ids=["trigger", "control"])
def test_one_dead_backend_of_four_is_evicted(lab, trigger):
    lab = lab(balancers=2, backends=4, serve=server())
    lab.hover("settings", "--evict-silent-after-s", "5")
    if trigger:
        lab.do("stop", "balancer:0")
    lab.do("kill", "backend:0")
    assert within(30, lambda: address(0) not in members(lab))
