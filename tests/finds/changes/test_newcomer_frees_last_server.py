"""A7: "No change may take away the last backend that serves a port." One backend of three serves port 8883, and an
unforced `apply` leaves it out. Trigger: the list also names a new backend, whose server has only the other port. Since
nothing is known of that one yet, it counts as serving every port.
"""

import json

from conftest import eventually
from control_kit import LabPlane
from operator_kit import CASES, PORT, Fleet, Phones, served
RARE_PORT = 8883


@CASES
def test_an_unforced_apply_keeps_a_ports_last_server(lab, tmp_path, trigger):
    fleet = Fleet(lab, tmp_path, backends=3, spare_backends=1, balancers=1)
    last, *others, newcomer = (fleet.lab.address(f"backend:{number}") for number in range(4))
    fleet.restart_server("backend:0", ports=[PORT, RARE_PORT])
    fleet.lab.hover("settings", "--add-ports", str(RARE_PORT))

    def servers():
        status = json.loads(fleet.cli("status", "--json").stdout)
        return [one["serving"] for one in status["ports"] if one["port"] == RARE_PORT]

    eventually(lambda: servers() == [1, 1])
    eventually(lambda: served(Phones(fleet.lab, patience_s=3).dial(20, RARE_PORT)) == 20)

    listed = [*others, newcomer] if trigger else others
    (tmp_path / "list.toml").write_text("".join(f'[[backend]]\naddress = "{one}"\n' for one in listed))
    done = fleet.cli("apply", tmp_path / "list.toml")
    answers = Phones(fleet.lab, patience_s=6).dial(20, RARE_PORT)
    assert served(answers) == 20, f"BROKEN: the apply exited {done.returncode}, and new phones got {answers}"
    assert fleet.backend(last)["state"] == "active"


@CASES
def test_a_backend_that_was_just_added_stands_in_only_if_it_serves(lab, trigger):
    """Trigger: its host is down, and the last server is drained before any poll can have shown that."""
    fleet = lab(backends=1, spare_backends=1, balancers=1)
    last, newcomer = (fleet.address(f"backend:{number}") for number in range(2))
    if trigger:
        fleet.do("kill", "backend:1")
    with LabPlane(fleet) as plane:
        eventually(lambda: plane.members([0])[last]["health"] == "up")
        plane.change("add", [newcomer], nodes=[0])
        status, answer = plane.ask(0, "/v1/changes", {"op": "drain", "backends": [last]})
        assert status == (409 if trigger else 200), f"BROKEN: {answer}"
