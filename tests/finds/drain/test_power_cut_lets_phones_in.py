"""B9. Every host loses its power, and one controller stays dead. The other two cannot trust their disks, so there is no
quorum to confirm any boot. Phones must get in all the same. journal/unconfirmed-boots.md weighs this against
test_old_disk_on_an_island.py."""

import time

from operator_kit import Fleet, Phones, served


def test_phones_connect_after_a_power_cut_that_kills_a_controller(lab, tmp_path):
    lab = Fleet(lab, tmp_path, balancers=2, backends=3).lab
    lab.do("kill", "control:all")
    lab.do("crash", "balancer:all")
    lab.do("kill", "backend:all")
    lab.do("start", "control:0")  # The lab cannot reboot controllers. Two that had would be no more of a quorum.
    lab.do("start", "balancer:all")
    lab.do("start", "backend:all")
    time.sleep(8)
    answers = Phones(lab).dial(60)
    print(answers)
    assert lab.hover("status")["stale"], "the controllers have a quorum"
    assert served(answers) == 60 and len(answers) == 3, f"BROKEN: {answers}"
