"""A11, api.md: `serving` needs "a balancer reaches it". A new backend is cut off from every balancer. Trigger: so are
the controllers, as when they share a site with it. `add --wait` says that it serves, and it gets no phone."""

import time

from operator_kit import CASES, Fleet, Phones


@CASES
def test_a_wait_does_not_pass_while_the_controllers_hear_no_balancer(lab, tmp_path, trigger):
    fleet = Fleet(lab, tmp_path, backends=1, spare_backends=1, balancers=2)
    old, new = (fleet.lab.address(f"backend:{index}") for index in (0, 1))
    fleet.lab.do("partition", "balancer:0-1", "from=backend:1" + (",control:0-2" if trigger else ""), "for_s=90")
    time.sleep(3)
    waited = fleet.cli("backend", "add", new, "--wait", "--timeout-s", "10")
    if waited.returncode == 1:
        assert "still waiting" in waited.stderr
        return
    drained = fleet.cli("backend", "drain", old)
    time.sleep(3)
    answers = Phones(fleet.lab).dial(30)
    assert answers == {"backend:1": 30}, (
        f"BROKEN: the wait succeeded, the other's drain exited {drained.returncode}, and new phones were {answers}")
