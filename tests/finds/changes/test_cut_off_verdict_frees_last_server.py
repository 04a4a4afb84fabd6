"""A7, A14. One balancer of two is cut off from the backends, and detours through the other. Trigger: the first
controller does not hear that other. It finds every backend `cut_off`, though all phones are served, and so lets the
last server be drained without `--force`."""

import time

from operator_kit import CASES, Fleet, Phones, served


@CASES
def test_the_last_server_is_kept_while_a_controller_hears_only_a_balancer_that_detours(lab, tmp_path, trigger):
    fleet = Fleet(lab, tmp_path, backends=1, balancers=2)
    fleet.lab.do("partition", "balancer:0", "from=backend:0", "for_s=100")
    if trigger:
        fleet.lab.do("partition", "balancer:1", "from=control:0", "for_s=100")
    time.sleep(7)
    assert served(Phones(fleet.lab).dial(20)) == 20
    done = fleet.cli("backend", "drain", fleet.lab.address("backend:0"))
    answers = Phones(fleet.lab, patience_s=3).dial(20)
    assert served(answers) == 20, f"BROKEN: the drain exited {done.returncode}, and new phones got {answers}"
