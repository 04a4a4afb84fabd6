"""N10, C1. While the fullest backend's gate restarted, or was cut off from one controller, a rebalance worked out the
shares without it. It then reset phones on a backend that had held well under its share throughout."""

import time
from collections import Counter

import pytest
from conftest import eventually
from resets_kit import Phones, address, server


@pytest.mark.parametrize("fault", ["restart", "cut"])
@pytest.mark.parametrize("trigger", [True, False], ids=["trigger", "control"])
def test_only_a_backend_over_its_share_loses_phones(lab, trigger, fault):
    """The backends hold 2,700, 300 and 0, so a share is 1,000."""
    lab = lab(backends=1, spare_backends=2, serve=server())
    phones = Phones(lab, redial=True)
    phones.dial(2400)
    lab.hover("backend", "add", address(1), "--wait")
    phones.dial(600)
    lab.hover("backend", "add", address(2), "--wait")

    command = lab.popen("operator", "sh", "-c", "HOVER_API=10.0.1.1 exec timeout 10 hover rebalance --rate 100")
    eventually(lambda: phones.resets())
    if trigger and fault == "restart":
        lab.do("stop", "gate:0", "for_s=0.2")
    if trigger and fault == "cut":
        lab.do("partition", "backend:0", "from=control:0", "for_s=5")
    most = 0
    while command.poll() is None:
        most = max(most, phones.load()["backend:1"])
        time.sleep(0.1)
    resets = Counter(name for _, name in phones.resets())
    print(f"resets {resets}, load {phones.load()}, and backend:1 held {most} at most")
    assert most < 900
    assert resets["backend:1"] == 0
