"""A backend joins with 0.5.0's gate, as from an old image, when the fleet is in format 2. It cannot read the set, and
takes no connection. Yet it reads as healthy, so every other backend may be drained, and then no phone can connect.
A gate that lacks the key that signs the set does the same."""

import re

from balancer_kit import TRIGGER, wired
from conftest import eventually
from releases import GOLDEN, LAST, LabReleases

SET_KEYS = re.compile(r"^set = \[.*?\]", re.MULTILINE | re.DOTALL)


@TRIGGER
def test_a_gate_that_cannot_read_the_set_does_not_pass_for_the_last_server(tmp_path, monkeypatch, trigger):
    releases = LabReleases(tmp_path, monkeypatch, "new")
    *others, late = (f"10.128.0.{number}" for number in (1, 2, 3, 4))
    releases.choose("old" if trigger else "new", late)
    with wired(tmp_path / "lab", "--spare-backends", "1") as fleet:
        fleet.lab.hover("backend", "add", late)
        eventually(lambda: fleet.lab.hover("backend", "list")["backends"][3]["release"])
        waited = fleet.lab.exec("operator", "hover", "backend", "add", late, "--wait", "--timeout-s", "8", check=False)

        drain = fleet.lab.exec("operator", "hover", "backend", "drain", *others, check=False)
        status = fleet.lab.sh("operator", "hover status", check=False)
        assert (waited.returncode, drain.returncode, "upgrade the gate" in status) == (trigger,) * 3, (
            f"BROKEN: {waited.stderr}{drain.stdout}{drain.stderr}{status}")


@TRIGGER
def test_a_gate_that_refuses_the_set_does_not_pass_for_the_last_server(tmp_path, trigger):
    with wired(tmp_path / "lab", "--spare-backends", "1") as fleet:
        *others, late = (fleet.lab.address(f"backend:{index}") for index in range(4))
        keys = fleet.lab.dir / "fleet/keys/node.toml"
        if trigger:
            [foreign] = SET_KEYS.findall((GOLDEN / LAST / "keys/node.toml").read_text())
            keys.write_text(SET_KEYS.sub(foreign, keys.read_text()))
        fleet.lab.do("kill", "gate:3")
        fleet.lab.do("start", "gate:3")
        waited = fleet.lab.exec("operator", "hover", "backend", "add", late, "--wait", "--timeout-s", "8", check=False)
        assert waited.returncode == trigger, waited.stderr

        drain = fleet.lab.exec("operator", "hover", "backend", "drain", *others, check=False)
        assert drain.returncode == trigger, "BROKEN: " + fleet.lab.sh("operator", "hover status", check=False)
