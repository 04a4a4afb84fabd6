"""N10. The default service has 100 phones on each of two backends. The first also has 300 of a second service, which is
being removed. A rebalance spares those 300 but counts them, so it resets the default service's phones there, again and
again, until none is left. In the control the second service stays, and the rebalance moves its phones."""

import pytest
from resets_kit import Phones, address, server, within


@pytest.mark.parametrize("trigger", [True, False], ids=["trigger", "control"])
def test_a_rebalance_leaves_an_even_service_even(lab, trigger):
    lab = lab(balancers=1, backends=1, spare_backends=1, serve=server())
    ipv4, ipv6, port = lab.sh("phone", "echo $HOVER_SPARE_VIP4 $HOVER_SPARE_VIP6 $HOVER_PORT").split()
    lab.hover("service", "add", "media", "--ipv4", ipv4, "--ipv6", ipv6, "--ports", port)
    media, chat = Phones(lab, redial=not trigger), Phones(lab, redial=True)
    media.dial(300, "SPARE_VIP")
    lab.hover("backend", "add", address(1), "--wait")
    chat.dial(200)
    if trigger:
        lab.hover("service", "remove", "media", "--deadline-s", "600")
    rebalance = lab.popen("operator", "hover", "rebalance", "--rate", "200")
    within(30, lambda: rebalance.poll() is not None or chat.load()["backend:0"] < 40)
    assert chat.load()["backend:0"] >= 40 and rebalance.poll() == 0, (
        f"BROKEN: {len(chat.resets())} resets have left the default service's 200 phones as {chat.load()}")
