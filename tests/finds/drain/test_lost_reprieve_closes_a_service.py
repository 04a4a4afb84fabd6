"""N28. A service's removal is called off. Then all three controllers return on disks from before that, and no balancer
is up. Only the gates know of the reprieve, and they are down until the service is closing. In the control there is
none, and the removal must go ahead."""

import json

import pytest
from resets_kit import Phones, gate_metric, server, within


@pytest.mark.parametrize("trigger", [True, False], ids=["trigger", "control"])
def test_a_removal_that_was_called_off_stays_off(lab, trigger):
    def state():
        done = lab.exec("operator", "hover", "service", "list", "--json", check=False)
        return done.returncode == 0 and json.loads(done.stdout)["services"][1]["state"]

    lab = lab(balancers=1, backends=2, serve=server())
    ipv4, ipv6, port = lab.sh("phone", "echo $HOVER_SPARE_VIP4 $HOVER_SPARE_VIP6 $HOVER_PORT").split()
    lab.hover("service", "add", "media", "--ipv4", ipv4, "--ipv6", ipv6, "--ports", port)
    phones = Phones(lab)
    phones.dial(20, "SPARE_VIP")
    version = lab.hover("service", "remove", "media", "--deadline-s", "8")["version"]["counter"]
    lab.do("crash", "balancer:0")
    lab.do("stop", "control:all")
    lab.sh("operator", f"cd {lab.dir}/disks && for disk in control*; do cp -a $disk ../saved-$disk; done")
    lab.do("start", "control:all")
    if trigger:
        assert within(10, lambda: not lab.hover("status")["stale"])
        lab.hover("service", "add", "media")
        assert within(3, lambda: all(gate_metric(lab, index, "set_version") > version for index in (0, 1)))
    lab.do("kill", "control:all")
    lab.do("kill", "gate:all")
    lab.sh("operator", f"cd {lab.dir}/disks && for disk in control*; do rm -r $disk; mv ../saved-$disk $disk; done")
    lab.do("start", "control:all")
    assert within(25, lambda: state() == "closing")
    lab.do("start", "gate:all")

    assert within(6, phones.resets) != trigger, f"BROKEN: {len(phones.resets())} phones were reset"
    assert state() == ("open" if trigger else "closing")
