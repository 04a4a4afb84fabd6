"""P2. A fleet has one controller. Trigger: its etcd gets no CPU for 15 s. The controller takes that for a cluster that
cannot work and founds another, which costs more CPU than an answer would have."""

import os
import re
import signal
import time
from pathlib import Path

from conftest import eventually
from operator_kit import CASES, Plane


def etcd_of(controller):
    tasks = Path(f"/proc/{controller.pid}/task").glob("*/children")
    return int(next(child for task in tasks for child in task.read_text().split()))


@CASES
def test_a_slow_lone_controller_keeps_its_cluster(tmp_path, trigger):
    with Plane(tmp_path) as plane:
        config = tmp_path / "fleet.toml"
        config.write_text(re.sub(r"(?m)^controllers = .*", f"controllers = {plane.addresses[:1]}", config.read_text()))
        plane.copy("fleet.toml")
        plane.start(0, bootstrap=True)
        plane.change("add", plane.backends(1), nodes=[0])

        def foundings():
            return (tmp_path / "0.log").read_text().count("starts as one of the first members")

        before = eventually(foundings)
        if trigger:
            etcd = os.pidfd_open(etcd_of(plane.processes[0]))
            signal.pidfd_send_signal(etcd, signal.SIGSTOP)
            time.sleep(15)
            assert foundings() == before, "BROKEN: it founded another cluster"
            signal.pidfd_send_signal(etcd, signal.SIGCONT)
            os.close(etcd)
        plane.change("add", plane.backends(1, first=1), nodes=[0])
        assert sorted(plane.members([0])) == plane.backends(2)
