"""N28. A service is closing, and its gate has yet to reset the phones. `service remove --deadline-s 600` succeeded, and
they were reset at once all the same. In the control the service is still draining."""

import pytest
from resets_kit import Phones, server, within


@pytest.mark.parametrize("trigger", [True, False], ids=["trigger", "control"])
def test_nothing_is_reset_before_the_new_deadline(lab, trigger):
    lab = lab(balancers=1, backends=1, serve=server())
    ipv4, ipv6, port = lab.sh("phone", "echo $HOVER_SPARE_VIP4 $HOVER_SPARE_VIP6 $HOVER_PORT").split()
    lab.hover("service", "add", "media", "--ipv4", ipv4, "--ipv6", ipv6, "--ports", port)
    phones = Phones(lab)
    phones.dial(20, "SPARE_VIP")
    lab.do("kill", "gate:0")
    lab.hover("service", "remove", "media", *["--force"] * trigger)
    lab.hover("service", "remove", "media", "--deadline-s", "600")
    lab.do("start", "gate:0")
    assert not within(5, phones.resets), "BROKEN: the phones were reset"
    lab.hover("service", "remove", "media", "--deadline-s", "1")
    assert within(10, lambda: len(phones.resets()) == 20)
