"""D6, A10. A balancer has been stopped in good order, and a backend has crashed. Its removal succeeds. Trigger: the
controllers have been restarted since, one at a time. `remove --wait` now exits 1, with "not an object"."""

import time

from known import known_issue
from operator_kit import CASES, Fleet

pytestmark = known_issue("Misleading tools")


@CASES
def test_a_balancer_that_said_goodbye_fails_no_removal(lab, tmp_path, trigger):
    fleet = Fleet(lab, tmp_path, backends=3, balancers=2)
    dead = fleet.lab.address("backend:0")
    time.sleep(2)
    fleet.lab.do("stop", "balancer:0")
    time.sleep(6)  # It greets for as long as it forwards.
    for index in range(3 if trigger else 0):
        fleet.lab.do("stop", f"control:{index}")
        fleet.lab.do("start", f"control:{index}")
        fleet.wait_for_controllers()
    fleet.lab.do("kill", "backend:0")
    time.sleep(3)
    done = fleet.cli("backend", "remove", dead, "--deadline-s", "1", "--wait")
    assert done.returncode == 0, f"BROKEN: {done.stderr.splitlines()[-1]}"
