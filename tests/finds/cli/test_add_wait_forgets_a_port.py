"""A11, commands.md: "After `add` or `undrain`, `--wait` returns once each backend serves every port that it did
before". Trigger: the deploy goes by `remove` and `add`, and the new build lacks a port. The wait succeeds.
The control goes by `drain` and `undrain`.
"""

import time

from conftest import eventually
from operator_kit import CASES, Fleet


@CASES
def test_add_wait_misses_no_port_that_the_backend_served(lab, tmp_path, trigger):
    fleet = Fleet(lab, tmp_path, {"ports": [5222, 8883]})
    address = fleet.lab.address("backend:0")
    fleet.lab.hover("settings", "--add-ports", "8883")
    time.sleep(6)  # A well gate reports its ports at every 16th poll.
    out, back = ("remove", "add") if trigger else ("drain", "undrain")
    assert fleet.cli("backend", out, address, "--wait").returncode == 0
    fleet.restart_server("backend:0", ports=[5222])
    eventually(lambda: 'hover_gate_unserved{port="8883"' in fleet.metrics("backend:0"))

    done = fleet.cli("backend", back, address, "--wait", "--timeout-s", "6")
    assert done.returncode == 1 and "8883" in done.stderr, f"BROKEN: `{back} --wait` passed with 1 of 2 ports back"
