"""P3, operations.md: "Repair its etcd. The controller joins the others once that runs". A controller's disk is full as
it starts, and then 100 MB are freed, which is room for etcd. Its trial of etcd takes 62 MB of those and leaves them
taken, so the real member fails for ever. Each attempt makes the other two start a new cluster.
The control frees the room before the start.
"""

import os
import subprocess

from control_kit import own_mounts
from operator_kit import CASES, Plane, within

MB = 1 << 20


@CASES
def test_a_controller_rejoins_once_its_disk_has_room(tmp_path, trigger):
    def log_of(node):
        return (tmp_path / f"{node}.log").read_text()

    with own_mounts(), Plane(tmp_path) as plane:
        plane.bootstrap()
        plane.lose_disks(2)
        plane.disk(2).mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=101m", "disk", plane.disk(2)], check=True)
        filler = plane.disk(2) / "filler"
        filler.write_bytes(bytes(100 * MB if trigger else 0))
        plane.start(2)
        if trigger:
            assert within(20, lambda: "exited with status" in log_of(2))
        os.remove(filler)

        is_ready = within(20, lambda: "hover_controller_quorum 1" in plane.metrics(plane.addresses[2]))
        clusters = log_of(0).count("as one of the first members")
        assert is_ready, f"BROKEN: it is not back 20 s after room was made, and the others are in cluster {clusters}"
