"""D6, A10. A balancer has been stopped in good order, and a backend has crashed. `remove --wait` must name that
balancer, which may have been started again out of reach, and succeed once it answers. Trigger: the controllers have
been restarted since, one at a time. The command fails with "not an object"."""

import time

from conftest import eventually
from operator_kit import CASES, Fleet


@CASES
def test_a_removal_names_a_stopped_balancer_and_succeeds_once_it_answers(lab, tmp_path, trigger):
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
    named = f"nor the balancer {fleet.lab.address('balancer:0')} has confirmed"
    assert done.returncode == 1 and named in done.stderr, f"BROKEN: {done.stderr.splitlines()[-1]}"
    fleet.lab.do("start", "balancer:0")
    eventually(lambda: fleet.cli("backend", "remove", dead, "--wait").returncode == 0)
