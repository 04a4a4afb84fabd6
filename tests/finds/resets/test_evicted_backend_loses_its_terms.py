"""N7, N25. The manual says to add an evicted backend again once it is repaired. That put it in the default pool, where
it got another service's phones, and dropped its zone, weight and cap. In the control it was never evicted."""

import time

import pytest
from resets_kit import address, members, server, within

TERMS = {"pool": "media", "zone": "east", "weight": 3, "max_connections": 500}


@pytest.mark.parametrize("trigger", [True, False], ids=["trigger", "control"])
def test_an_evicted_backend_returns_as_it_was_and_a_removed_one_afresh(lab, trigger):
    lab = lab(balancers=1, backends=4, serve=server())
    lab.hover("backend", "add", address(0), *(f"--{name.replace('_', '-')}={value}" for name, value in TERMS.items()))
    lab.hover("settings", "--evict-silent-after-s", "5")
    if trigger:
        lab.do("kill", "backend:0")
        assert within(30, lambda: address(0) not in members(lab))
        lab.do("start", "backend:0")
        time.sleep(2)  # A controller may still be about to evict it, until its gate answers.
    lab.hover("backend", "add", address(0))
    entry = members(lab)[address(0)]
    assert {name: entry.get(name) for name in TERMS} == TERMS, f"BROKEN: {entry}"

    lab.hover("backend", "remove", address(0), "--force")
    lab.hover("backend", "add", address(0))
    assert members(lab)[address(0)]["pool"] == "default"
