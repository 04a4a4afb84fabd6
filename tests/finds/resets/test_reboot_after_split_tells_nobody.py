"""N5. A service had been switched to another pool, and the old pool kept its open connections. One of its hosts
rebooted, and its server listened again. The heirs never reset its idle phones."""

import time

import pytest
from conftest import eventually
from resets_kit import Phones, address, addresses, gate_metric, members, server, within


@pytest.mark.parametrize("trigger", [True, False], ids=["trigger", "control"])
def test_a_rebooted_backends_idle_phones_are_reset(lab, trigger):
    """The control's split still names the old pool, with 0%."""
    lab = lab(backends=3, serve=server())
    lab.hover("backend", "add", *addresses(1, 2), "--pool", "green")
    time.sleep(1)
    phones = Phones(lab)
    phones.dial(20)
    assert phones.load() == {"backend:0": 20}
    eventually(lambda: gate_metric(lab, 0, "heirs") == 2)
    lab.hover("service", "split", "default", "green=100", *([] if trigger else ["default=0"]))
    time.sleep(2)

    lab.do("kill", "backend:0")
    lab.do("start", "backend:0")
    eventually(lambda: lab.sh("backend:0", "ss -Htln sport = $HOVER_PORT"))
    eventually(lambda: members(lab)[address(0)]["health"] == "up" and members(lab)[address(0)]["connections"] == 0)
    within(45, lambda: not phones.load())
    assert len(phones.resets()) == 20
