"""A7: unforced, no change takes a port's last server. One backend of two has no listener.
Trigger: the first controller is cut off from the backends, but not from its peers. It lets the only server be drained,
and no phone can connect. In the control the last controller is cut off, and the drain is refused.
"""

from conftest import eventually
from operator_kit import CASES, Fleet, Phones, served


@CASES
def test_the_last_server_is_kept_while_one_controller_cannot_reach_the_gates(lab, tmp_path, trigger):
    fleet = Fleet(lab, tmp_path)
    fleet.restart_server("backend:1", ports=[])
    drain = ["backend", "drain", fleet.lab.address("backend:0")]
    eventually(lambda: "leaves no backend" in fleet.cli(*drain, "--dry-run").stderr)
    node = "control:0" if trigger else "control:2"
    fleet.lab.do("partition", node, "from=backend:0,backend:1", "for_s=100")
    listing = f"HOVER_API={fleet.lab.address(node)} hover backend list"
    eventually(lambda: fleet.lab.sh("operator", listing).count("silent") == 2)

    done = fleet.cli(*drain)
    answers = Phones(fleet.lab, patience_s=3).dial(20)
    assert served(answers) == 20, f"BROKEN: the drain exited {done.returncode}, and new phones got {answers}"
