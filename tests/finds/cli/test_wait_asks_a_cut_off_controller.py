"""P2, D7, A11: work goes on with one controller cut off, and `--wait` returns once the backend is empty, or serves.
Trigger: the first controller is cut off from the backends, but not from its peers. `--wait` asks only that one, so it
fails though the other two see the backend serve, and deploy.md's loop stops. The control cuts off the last one.
"""

from conftest import eventually
from operator_kit import CASES, Fleet, Phones


@CASES
def test_a_wait_ends_while_one_controller_cannot_reach_the_gates(lab, tmp_path, trigger):
    fleet = Fleet(lab, tmp_path)
    address = fleet.lab.address("backend:0")
    assert fleet.cli("backend", "drain", address, "--wait").returncode == 0
    node = "control:0" if trigger else "control:2"
    fleet.lab.do("partition", node, "from=backend:0,backend:1", "for_s=100")
    eventually(lambda: f'"{address}"' in fleet.lab.sh("operator", f"HOVER_API={fleet.lab.address(node)} "
                                                      "hover backend list --json | grep silent", check=False))

    done = fleet.cli("backend", "undrain", address, "--wait", "--timeout-s", "10")
    assert "backend:0" in Phones(fleet.lab).dial(40)
    assert done.returncode == 0, f"BROKEN: the backend serves, but: {done.stderr.splitlines()[-1]}"
