"""N20. A second rebalance waited for the first only if both commands had picked the same controller."""

import subprocess
import time

import pytest
from conftest import eventually
from resets_kit import Phones, address, server


@pytest.mark.parametrize("trigger", [True, False], ids=["trigger", "control"])
def test_a_second_rebalance_waits(lab, trigger):
    """The trigger is that the first controller was being restarted when the first command began."""
    lab = lab(backends=1, spare_backends=1, serve=server())
    phones = Phones(lab, redial=True)
    phones.dial(1000)
    lab.hover("backend", "add", address(1), "--wait")

    if trigger:
        lab.do("stop", "control:0")
    lab.popen("operator", "timeout", "40", "hover", "rebalance", "--rate", "5", stderr=subprocess.DEVNULL)
    eventually(lambda: phones.resets())
    if trigger:
        lab.do("start", "control:0")
    eventually(lambda: all(one["ready"] for one in lab.hover("status")["controllers"]))
    time.sleep(2)
    before = len(phones.resets())
    said = lab.exec("operator", "timeout", "7", "hover", "rebalance", "--rate", "100", check=False).stderr
    print(said, len(phones.resets()) - before, "were reset meanwhile")
    assert set(said.splitlines()) == {"Waiting for another rebalance to end."}
