"""N10, N28. A service is being removed, and its phones have until the deadline. A rebalance reset them, though they
could not dial again. In the control the rebalance is left out."""

import pytest
from resets_kit import Phones, address, server


@pytest.mark.parametrize("trigger", [True, False], ids=["trigger", "control"])
def test_a_rebalance_spares_phones_that_could_not_return(lab, trigger):
    lab = lab(balancers=1, backends=1, spare_backends=1, serve=server())
    ipv4, ipv6, port = lab.sh("phone", "echo $HOVER_SPARE_VIP4 $HOVER_SPARE_VIP6 $HOVER_PORT").split()
    lab.hover("service", "add", "media", "--ipv4", ipv4, "--ipv6", ipv6, "--ports", port)
    draining, others = Phones(lab), Phones(lab, redial=True)
    draining.dial(50, "SPARE_VIP")
    others.dial(300)
    lab.hover("service", "remove", "media", "--deadline-s", "600")
    lab.hover("backend", "add", address(1), "--wait")
    if trigger:
        lab.sh("operator", "timeout 30 hover rebalance --rate 100")
        assert others.load()["backend:1"] > 100
    assert not draining.resets(), f"BROKEN: {len(draining.resets())} of the draining service's 50 phones were reset"
