"""B6, B7, C1, K2. A backend is added and takes phones. The store and the balancers then lose that change while its
gate's process is down. Trigger: the recovered store gives its id to another backend, which takes phones too. When the
first gate returns, both must be members, and every phone must keep its connection."""

from conftest import eventually
from control_kit import LabPlane, balancers_hold_the_newest, patiently
from operator_kit import CASES, Fleet, Phones, served

PHONES = 40


@CASES
def test_both_gates_keep_their_phones(lab, tmp_path, trigger):
    fleet = Fleet(lab, tmp_path, balancers=2, backends=1, spare_backends=2).lab
    first, second = (fleet.address(f"backend:{index}") for index in (1, 2))
    phones = Phones(fleet)
    with LabPlane(fleet) as plane:

        def dial_once_it_serves(address):
            eventually(lambda: plane.members()[address]["serving"] and balancers_hold_the_newest(plane), 30)
            before = plane.members()[address]["connections"]
            assert served(phones.dial(PHONES)) == PHONES, "BROKEN: new phones are kept out"
            eventually(lambda: plane.members()[address]["connections"] > before)

        plane.change("add", [first])
        dial_once_it_serves(first)
        for nodes in "gate:0-1", "control:all", "balancer:all":
            fleet.do("kill", nodes)
        for nodes in "gate:0", "balancer:all":  # A gate stores the others' additions too, since it picks its heirs.
            fleet.do("start", nodes, "disk=old")
        fleet.do("start", "control:all", "disk=empty")
        eventually(lambda: plane.read("/v1/status")["version"]["epoch"] > 1, 60)
        assert first not in plane.members()
        if trigger:
            plane.change("add", [second])
            dial_once_it_serves(second)

        fleet.do("start", "gate:1")
        assert patiently(lambda: first in plane.members(), 15), "BROKEN: the first backend's addition is lost"
        dial_once_it_serves(first)
        answers = phones.ask()
        assert served(answers) == (3 if trigger else 2) * PHONES, f"BROKEN: the phones got {answers}"
        eventually(lambda: plane.read("/v1/status")["joined"]["contested_ids"] == [first] * trigger)
