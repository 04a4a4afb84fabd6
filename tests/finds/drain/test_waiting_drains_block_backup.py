"""K1, A4, operations.md: "Many may drain at once", and a backup needs no quorum.
Trigger: 60 `drain --wait` run on the operator's host when the quorum is lost. Their polls hold that host's four places
for reads, half a second each, so `hover backup` and `hover status` say that no controller answers. The control has two.
"""

import os
import subprocess
import time

from conftest import eventually
from control_plane import HOVER
from operator_kit import CASES, Plane


@CASES
def test_a_backup_is_given_without_a_quorum_in_the_middle_of_a_deploy(tmp_path, trigger):
    with Plane(tmp_path) as plane:
        plane.bootstrap()
        plane.change("add", plane.backends(100))
        draining = plane.backends(60 if trigger else 2)
        environment = {**os.environ, "HOVER_CONFIG": str(plane.folder / "fleet.toml")}
        waits = [subprocess.Popen([HOVER, "backend", "drain", address, "--wait"], env=environment,
                                  stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) for address in draining]
        try:
            eventually(lambda: plane.read("/v1/status", nodes=[0])["totals"]["draining"] == len(draining))
            plane.kill(1, 2)
            time.sleep(6)
            done = [plane.cli(*words) for words in [("backup", tmp_path / "backup"), ("status",)] * 3]
        finally:
            for wait in waits:
                wait.kill()
                wait.wait()
        failed = [one.stderr for one in done if one.returncode != 0]
        assert not failed, f"BROKEN: {len(failed)} of {len(done)} commands failed: {failed[0]}"
