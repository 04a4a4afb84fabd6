"""P4. All three controllers are started with a wrong flow key, twice, and then with the right one. Trigger: the key.
Each start kept the file that it could not read as copy.damaged, in place of the last."""

import re

import control_plane
from control_kit import add_each, patiently
from operator_kit import CASES

plane = control_plane.founded


@CASES
def test_the_set_and_its_log_outlast_a_wrong_flow_key(plane, tmp_path, trigger):
    addresses = add_each(plane, 0, 3)
    keys = plane.folder / "keys/node.toml"
    right = keys.read_text()
    for other in ("second", "third") if trigger else ():
        wrong = (control_plane.ControlPlane(tmp_path / other).folder / "keys/node.toml").read_text()
        plane.kill(0, 1, 2)
        keys.write_text(re.sub(r"(?m)^flow.*", re.search(r"(?m)^flow.*", wrong)[0], right))
        plane.bootstrap()
    plane.kill(0, 1, 2)
    keys.write_text(right)
    plane.start(0, 1, 2)
    assert patiently(lambda: plane.ask(0, "/v1/backends")[0] == 200, 30), "BROKEN: the store is empty"
    assert set(plane.members()) == set(addresses)
    assert [entry["op"] for entry in plane.read("/v1/log")["log"]].count("add") == 3
