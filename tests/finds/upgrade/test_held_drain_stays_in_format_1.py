"""B9, api.md: a drain that a new gate holds goes ahead once it is asked for again. Trigger: the fleet is in format 1.
The repeat answers "Already so", and the connections outlive every deadline. In the control it is in format 2."""

import time

import pytest
from releases import LabReleases
from resets_kit import Phones, server, within

TAKE_AWAY = """ip link del hover0; ip link del hover-decoy
for filter in "ingress priority 6080" "egress priority 6080" "egress priority 6082" "ingress priority 6083" \\
    "ingress priority 6084"; do for device in eth0 lo; do tc filter del dev $device $filter; done; done
for family in -4 -6; do while ip $family rule del table 6080; do :; done; done
for address in $HOVER_VIP4 $HOVER_VIP6; do ip addr add $address dev lo; done"""


@pytest.mark.parametrize("trigger", [True, False], ids=["trigger", "control"])
def test_a_held_drain_that_is_repeated_ends(lab, tmp_path, monkeypatch, trigger):
    def connections():
        return int(lab.sh("backend:0", "ss -Htn state established sport = :$HOVER_PORT | wc -l"))

    def drain():
        return lab.exec("operator", "hover", "backend", "drain", lab.address("backend:0"), "--deadline-s", "1",
                        "--force").stdout

    releases = LabReleases(tmp_path, monkeypatch, "new")
    releases.choose("old" if trigger else "new", "controller")
    lab = lab(balancers=1, backends=1, serve=server())
    releases.choose("new", "controller")
    lab.do("stop", "control:0-2", "for_s=0.5")
    time.sleep(6)
    phones = Phones(lab)
    phones.dial(20)
    lab.do("kill", "gate:0")
    assert within(10, lambda: not lab.sh("backend:0", "ss -Hltn sport = :6083"))
    lab.sh("backend:0", TAKE_AWAY)
    drain()
    lab.do("start", "gate:0", "disk=empty")
    time.sleep(5)

    said = drain()
    assert within(10, lambda: connections() == 0), f"BROKEN: {connections()} are left after {said!r}"
