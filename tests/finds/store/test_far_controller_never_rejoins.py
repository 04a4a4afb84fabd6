"""P2, P3: a controller with an empty disk rejoins unaided, and changes go on with one controller down.
One controller is 200 ms from the others. Trigger: it loses its disk. It never rejoins, though it reads ready, and
changes stop when another goes down. In the control it keeps its disk, over the same slow path.
"""

import time

from operator_kit import CASES, Fleet, within


@CASES
def test_a_distant_controller_rejoins(lab, tmp_path, trigger):
    fleet = Fleet(lab, tmp_path)
    address = fleet.lab.address("backend:0")
    time.sleep(5)  # etcd takes no new member sooner.
    fleet.lab.do("kill", "control:2")
    fleet.lab.do("lag", "control:2", "delay_s=0.2", "for_s=200")
    fleet.lab.do("start", "control:2", "disk=empty" if trigger else "disk=kept")
    time.sleep(25)

    fleet.lab.do("kill", "control:1")
    changed = within(15, lambda: fleet.cli("backend", "weight", address, "2").returncode == 0)
    assert changed, "BROKEN: 25 s after its start the controller had not rejoined, and no change was taken in 15 s"
