"""A node goes on serving while nothing reads its log."""

import fcntl
import os
import subprocess

from conftest import eventually
from operator_kit import Plane


def test_a_controller_whose_log_is_full_takes_changes(tmp_path):
    reader, writer = os.pipe()
    os.write(writer, bytes(fcntl.fcntl(writer, fcntl.F_GETPIPE_SZ)))
    with Plane(tmp_path) as plane, open(reader, "rb", buffering=0) as log:
        plane.start(1, 2, bootstrap=True)
        plane.processes[0] = subprocess.Popen(
            ["setpriv", "--pdeathsig=KILL", plane.program, "controller", "--config", tmp_path / "nodes/fleet.toml",
             "--address", plane.addresses[0], "--state-dir", plane.disk(0)], stderr=writer, start_new_session=True)
        os.close(writer)
        plane.change("add", plane.backends(1), nodes=[0])
        os.set_blocking(reader, False)
        eventually(lambda: b"serving the API" in (log.read(1 << 20) or b""))
