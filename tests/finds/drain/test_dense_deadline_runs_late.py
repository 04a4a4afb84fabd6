"""B8. A deadline closes what is left over 4 s, but only if the gate has the CPU for it. This gate has 1% of a core for
10,000 connections, as one with 2 million has on two cores. In the control it has what it needs."""

import resource

import pytest
from known import known_issue
from resets_kit import Phones, address, server, within

PHONES = 10_000


@known_issue("Drains", at="BROKEN")
@pytest.mark.parametrize("trigger", [True, False], ids=["trigger", "control"])
def test_a_deadline_ends_every_connection_in_a_few_seconds(lab, trigger):
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    lab = lab(balancers=1, backends=1, serve=server())
    phones = Phones(lab)
    phones.dial(PHONES)
    lab.hover("backend", "drain", address(0), "--deadline-s", "1", "--force")
    if trigger:
        lab.do("starve", "gate:0", "cpu=0.01", "for_s=10")
    assert within(7, lambda: not phones.load()), f"BROKEN: {phones.load().total()} are open 6 s after the deadline"
