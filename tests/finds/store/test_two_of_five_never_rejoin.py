"""P3, P2. A fleet has five controllers. Trigger: two reboot together, or one reboots while another is down. In the
control only one reboots. The first gives up its seat, and etcd adds no learner while a voter is out of reach. The
second keeps its seat and waits for the first. Neither rejoins, so one more controller's fault stops all changes."""

import re
import time

import pytest
from control_kit import takes_a_change
from operator_kit import CASES, Plane, within


class Five(Plane):
    def __init__(self, folder):
        super().__init__(folder)
        self.addresses += [f"{self.network}.4", f"{self.network}.5"]
        config = self.folder / "fleet.toml"
        config.write_text(re.sub(r"(?m)^controllers = .*", f"controllers = {self.addresses}", config.read_text()))
        self.hover("keys", "certificate")
        self.copy("fleet.toml", "keys/controller.crt", "keys/controller.key")

    def votes(self, *nodes):
        return all(self.ask(node, "/v1/status?backends=false")[1].get("etcd_leader") for node in nodes)


@CASES
@pytest.mark.parametrize("other", ["reboots_too", "is_down"])
def test_a_rebooted_controller_of_five_rejoins(tmp_path, other, trigger):
    with Five(tmp_path) as plane:
        plane.start(*range(5), bootstrap=True)
        assert within(20, lambda: plane.votes(*range(5)))
        plane.start_balancers()
        plane.change("add", plane.backends(3))
        time.sleep(5)  # etcd changes no member until all have been connected for that long.

        plane.kill(*((3, 4) if trigger else (4,)))
        rebooted = (3, 4) if trigger and other == "reboots_too" else (4,)
        for node in rebooted:
            plane.change_disk(node, "rebooted")
        time.sleep(2)
        for node in rebooted:  # Two that start in the same instant may both give up their seats, and get through.
            plane.start(node)
            time.sleep(1)
        rejoined = within(25, lambda: plane.votes(*rebooted))
        plane.kill(0)
        changes = takes_a_change(plane, 8, nodes=(1, 2))
        assert rejoined and changes, f"BROKEN: rejoined in 25 s: {rejoined}; changes with one more down: {changes}"
