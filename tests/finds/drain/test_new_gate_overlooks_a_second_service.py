"""deploy.md: a drain that a new gate finds is held. A host has connections, no gate and an overdue drain, and then a
gate is installed. Trigger: the connections are to a second service. The gate's first census comes before it knows that
address, so it takes the host for empty, and resets them. In the control they are to the default service."""

import time

import pytest
from resets_kit import Phones, server, within

TAKE_AWAY = """ip link del hover0; ip link del hover-decoy
for filter in "ingress priority 6080" "egress priority 6080" "egress priority 6082" "ingress priority 6083" \\
    "ingress priority 6084"; do for device in eth0 lo; do tc filter del dev $device $filter; done; done
for family in -4 -6; do while ip $family rule del table 6080; do :; done; done
for address in $HOVER_VIP4 $HOVER_VIP6 $HOVER_SPARE_VIP4 $HOVER_SPARE_VIP6; do ip addr add $address dev lo; done"""


@pytest.mark.parametrize("trigger", [True, False], ids=["trigger", "control"])
def test_a_new_gate_holds_an_old_drain(lab, trigger):
    def connections():
        return int(lab.sh("backend:0", "ss -Htn state established sport = :$HOVER_PORT | wc -l"))

    lab = lab(balancers=1, backends=1, serve=server())
    ipv4, ipv6, port = lab.sh("phone", "echo $HOVER_SPARE_VIP4 $HOVER_SPARE_VIP6 $HOVER_PORT").split()
    lab.hover("service", "add", "media", "--ipv4", ipv4, "--ipv6", ipv6, "--ports", port)
    time.sleep(2)
    phones = Phones(lab)
    phones.dial(20, "SPARE_VIP" if trigger else "VIP")
    lab.do("kill", "gate:0")
    assert within(10, lambda: not lab.sh("backend:0", "ss -Hltn sport = :6083"))
    lab.sh("backend:0", TAKE_AWAY)
    lab.exec("operator", "hover", "backend", "drain", lab.address("backend:0"), "--deadline-s", "1", "--force")
    time.sleep(2)
    assert connections() == 20

    lab.do("start", "gate:0", "disk=empty")
    time.sleep(8)
    assert connections() == 20, f"BROKEN: {connections()} of 20 are left: {lab.hover('backend', 'list')['backends']}"
