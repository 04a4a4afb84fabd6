"""N28. A gate is down for the whole minute in which a removed service is `closing`. Its phones were never reset."""

import pytest
from resets_kit import Phones, server, within


def remove_a_service(lab, trigger, disk):
    lab = lab(balancers=1, backends=1, serve=server())
    ipv4, ipv6, port = lab.sh("phone", "echo $HOVER_SPARE_VIP4 $HOVER_SPARE_VIP6 $HOVER_PORT").split()
    lab.hover("service", "add", "media", "--ipv4", ipv4, "--ipv6", ipv6, "--ports", port)
    doomed, others = Phones(lab), Phones(lab)
    doomed.dial(20, "SPARE_VIP")
    others.dial(20)
    if trigger:
        lab.do("kill", "gate:0")
    lab.hover("service", "remove", "media", "--force")
    assert within(70, lambda: len(lab.hover("service", "list")["services"]) == 1)
    if trigger:
        lab.do("start", "gate:0", f"disk={disk}")
    assert within(10, lambda: len(doomed.resets()) == 20), f"BROKEN: {len(doomed.resets())} of 20 were reset"
    assert others.resets() == []


@pytest.mark.parametrize("trigger", [True, False], ids=["trigger", "control"])
def test_a_removed_services_phones_are_reset_and_no_others(lab, trigger):
    remove_a_service(lab, trigger, "kept")


def test_the_same_holds_if_the_gate_has_lost_its_folder(lab):
    remove_a_service(lab, True, "empty")
