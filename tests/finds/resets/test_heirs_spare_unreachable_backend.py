"""N5. No balancer or controller could reach a backend, so its phones hung, and it was removed by force. Its heirs still
heard its heartbeats, and reset nobody."""

import pytest
from conftest import eventually
from resets_kit import Phones, address, addresses, gate_metric, members, server, within


@pytest.mark.parametrize("trigger", [True, False], ids=["trigger", "control"])
def test_a_forced_removal_resets_the_phones_of_a_backend_that_is_cut_off(lab, trigger):
    """The control's cut is worse: it takes in the other backends too."""
    lab = lab(backends=1, spare_backends=2, serve=server())
    phones = Phones(lab)
    phones.dial(20)
    lab.hover("backend", "add", *addresses(1, 2), "--wait")
    eventually(lambda: gate_metric(lab, 0, "heirs") == 2)

    lab.do("partition", "backend:0", "from=control:all,balancer:all" + ("" if trigger else ",backend:1-2"), "for_s=120")
    eventually(lambda: members(lab)[address(0)]["health"] == "silent")
    lab.hover("backend", "remove", "--force", address(0))
    within(45, lambda: not phones.load())
    assert len(phones.resets()) == 20
