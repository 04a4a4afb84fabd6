"""A11, A7. Trigger: a backend is cut off from every balancer, and the controllers still reach it. `add --wait` and
`undrain --wait` say that it serves, and an unforced drain of the only other backend is let through. No phone connects.
"""

import pytest
from operator_kit import CASES, Fleet, Phones, served


@CASES
@pytest.mark.parametrize("command", ["add", "undrain"])
def test_a_wait_does_not_pass_a_backend_that_is_cut_off_from_the_balancers(lab, tmp_path, command, trigger):
    fleet = Fleet(lab, tmp_path, backends=1, spare_backends=1, balancers=2)
    old, new = (fleet.lab.address(f"backend:{index}") for index in (0, 1))
    if command == "undrain":
        fleet.lab.hover("backend", "add", new, "--wait")
        fleet.lab.hover("backend", "drain", new, "--wait")
    if trigger:
        fleet.lab.do("partition", "backend:1", "from=balancer:0-1", "for_s=50")
    waited = fleet.cli("backend", command, new, "--wait", "--timeout-s", "10")
    if trigger and waited.returncode == 1:
        return
    assert waited.returncode == 0, waited.stderr
    drained = fleet.cli("backend", "drain", old)
    answers = Phones(fleet.lab).dial(30)
    assert answers == {"backend:1": 30}, (
        f"BROKEN: the wait succeeded, the other's drain exited {drained.returncode}, and {served(answers)} of 30 new "
        f"phones were served. Its health reads {fleet.backend(new)['health']}")
