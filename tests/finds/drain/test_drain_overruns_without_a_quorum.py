"""The controllers go down during a drain. Its gate cannot know that the drain still stands, so it resets nothing until
they are back. In the control they stay up."""

import pytest
from known import known_issue
from resets_kit import Phones, address, server, within


@known_issue("Drains")
@pytest.mark.parametrize("trigger", [True, False], ids=["trigger", "control"])
def test_a_drain_ends_at_its_deadline(lab, trigger):
    lab = lab(balancers=1, backends=2, serve=server())
    phones = Phones(lab)
    phones.dial(20)
    lab.hover("backend", "drain", address(0), "--deadline-s", "3")
    if trigger:
        lab.do("kill", "control:all")
    is_on_time = within(9, lambda: phones.load()["backend:0"] == 0)
    if trigger:
        lab.do("start", "control:all")
    assert within(30, lambda: phones.load()["backend:0"] == 0)
    assert is_on_time, "BROKEN: it still had phones 6 s after its deadline"
