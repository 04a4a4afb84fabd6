"""I2, P3: "Start the controllers" is interrupted, and run again.
Trigger: two of the three have started, and are killed just as etcd has made its log, which is still empty. All three
are then started with --bootstrap, and never find a quorum. In the control the two are killed once they serve.
"""

import signal
import time

from operator_kit import CASES, Plane, within


@CASES
def test_a_founding_that_is_interrupted_can_be_run_again(tmp_path, trigger):
    with Plane(tmp_path) as plane:
        plane.start(0, 1, bootstrap=True)
        if not trigger:
            plane.read("/v1/status")
        running, deadline = [0, 1], time.monotonic() + 30
        while running:  # Only etcd is held, as by a slow disk, so that the other founder still hears its controller.
            assert time.monotonic() < deadline
            for node in [node for node in running if (plane.disk(node) / "etcd/data/member/wal").exists()]:
                plane.signal(signal.SIGSTOP, node)
                plane.processes[node].send_signal(signal.SIGCONT)
                running.remove(node)
        plane.kill(0, 1)

        plane.start(0, 1, 2, bootstrap=True)
        founded = within(30, lambda: plane.cli("backend", "add", *plane.backends(1)).returncode == 0)
        assert founded, "BROKEN: all three run with --bootstrap, and took no change in 30 s"
