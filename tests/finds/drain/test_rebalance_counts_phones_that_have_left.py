"""N10. A backend has 200 phones, and had 300 more of a service that is being removed. Those have just hung up, but its
gate still gave them as spared, so a rebalance took it for empty and said that all was even. In the control they stay.
"""

import time

import pytest
from resets_kit import Phones, address, server, within


@pytest.mark.parametrize("trigger", [True, False], ids=["trigger", "control"])
def test_a_rebalance_goes_by_the_phones_that_are_there(lab, trigger):
    lab = lab(balancers=1, backends=1, spare_backends=1, serve=server())
    ipv4, ipv6, port = lab.sh("phone", "echo $HOVER_SPARE_VIP4 $HOVER_SPARE_VIP6 $HOVER_PORT").split()
    lab.hover("service", "add", "media", "--ipv4", ipv4, "--ipv6", ipv6, "--ports", port)
    media, chat = Phones(lab), Phones(lab, redial=True)
    media.dial(300, "SPARE_VIP")
    chat.dial(200)
    lab.hover("service", "remove", "media", "--deadline-s", "600")
    lab.hover("backend", "add", address(1), "--wait")
    if trigger:
        media.process.stdin.close()
        media.process.wait(10)
        time.sleep(1)
    lab.hover("rebalance", "--rate", "200")
    assert within(3, lambda: chat.load()["backend:0"] <= 110), f"BROKEN: it has ended with {chat.load()}"
