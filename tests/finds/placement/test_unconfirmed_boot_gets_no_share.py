"""A backend goes down before the controllers do, and boots while they are still down. It gets no phones until they are
back, since its disk may lack a drain. In the control the controllers stay up."""

import time

from known import known_issue
from operator_kit import CASES, Fleet, Phones, served


@known_issue("Shares")
@CASES
def test_a_backend_that_boots_without_a_quorum_gets_its_share(lab, tmp_path, trigger):
    lab = Fleet(lab, tmp_path, balancers=1, backends=3).lab
    lab.do("kill", "backend:0")
    if trigger:
        lab.do("kill", "control:all")
    time.sleep(4)
    lab.do("start", "backend:0")
    time.sleep(5)
    answers = Phones(lab).dial(90)
    assert served(answers) == 90
    assert len(answers) == 3, f"BROKEN: {answers}"
