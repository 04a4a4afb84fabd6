"""N7. A backend is cut off from the controllers and balancers for longer than `--evict-silent-after-s`. Its idle phones
would have outlasted the cut, but were reset. In the controls eviction is off."""

import time

import pytest
from known import known_issue
from resets_kit import Phones, address, members, server

TRIGGER = pytest.mark.parametrize("trigger", [True, False], ids=["trigger", "control"])


def cut_off(lab, evicts, nodes):
    lab = lab(balancers=2, backends=4, serve=server())
    lab.hover("settings", "--evict-silent-after-s", "5" if evicts else "0")
    phones = Phones(lab)
    phones.dial(80)
    time.sleep(2)
    lab.do("partition", "backend:0", f"from={nodes}", "for_s=10")
    time.sleep(13)
    assert address(0) in members(lab) and not phones.resets(), f"BROKEN: {len(phones.resets())} phones were reset"


@TRIGGER
def test_a_backend_that_its_heirs_hear_is_not_evicted(lab, trigger):
    cut_off(lab, trigger, "control:all,balancer:all")


@known_issue("Eviction", at="BROKEN")
@TRIGGER
def test_a_live_backend_that_no_node_hears_is_not_evicted(lab, trigger):
    cut_off(lab, trigger, "control:all,balancer:all,backend:1-3")
