"""N5, C4. A backend's replies were lost on the direct way, and went through balancers. It was removed by force. The
balancers then refused to relay its resets, and its gate struck the connections from its will, so nobody told its
phones."""

import time

import pytest
from conftest import eventually
from resets_kit import Phones, address, addresses, gate_metric, members, server, within


@pytest.mark.parametrize("trigger", [True, False], ids=["trigger", "control"])
def test_a_forced_removal_resets_the_phones_of_a_backend_whose_replies_are_relayed(lab, trigger):
    """In the control the backend also dies before it is removed."""
    lab = lab(backends=1, spare_backends=2, serve=server())
    phones = Phones(lab)
    lab.do("partition", "backend:0", "from=router", "for_s=120")
    phones.dial(20)
    lab.hover("backend", "add", *addresses(1, 2), "--wait")
    eventually(lambda: gate_metric(lab, 0, "heirs") == 2)
    assert members(lab)[address(0)]["relays_replies"]

    if not trigger:
        lab.do("kill", "backend:0")
    lab.hover("backend", "remove", "--force", address(0))
    time.sleep(10)
    phones.tell(speak=True)
    within(35, lambda: not phones.load())
    assert len(phones.resets()) == 20
