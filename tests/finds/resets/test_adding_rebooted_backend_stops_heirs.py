"""N5. A backend crashed and was removed by force, and its heirs began to reset its phones. The same machine then
booted, and was added again. The heirs stopped for good, and most of the idle phones were never told."""

import pytest
from conftest import eventually
from resets_kit import Phones, address, addresses, gate_metric, server, within

PHONES = 2000


@pytest.mark.parametrize("trigger", [True, False], ids=["trigger", "control"])
def test_every_phone_of_the_last_boot_is_reset(lab, trigger):
    """The control leaves out the removal, so that only the reboot ends the connections."""
    lab = lab(backends=1, spare_backends=2, serve=server())
    phones = Phones(lab)
    phones.dial(PHONES)
    lab.hover("backend", "add", *addresses(1, 2), "--wait")
    eventually(lambda: gate_metric(lab, 0, "heirs") == 2)

    lab.do("kill", "backend:0")
    if trigger:
        lab.hover("backend", "remove", "--force", address(0))
        eventually(phones.resets)
    lab.do("start", "backend:0")
    lab.hover("backend", "add", address(0), "--wait")
    within(45, lambda: not phones.load())
    assert len(phones.resets()) == PHONES
