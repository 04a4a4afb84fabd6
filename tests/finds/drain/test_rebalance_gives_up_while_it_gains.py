"""N20, N10. Another backend was added while a rebalance ran. 30 s later the command exited with 1 and said that closing
does not help, although the fullest backend had lost phones steadily throughout."""

import subprocess
import time

import pytest
from conftest import eventually
from resets_kit import Phones, address, server


@pytest.mark.parametrize("trigger", [True, False], ids=["trigger", "control"])
def test_a_rebalance_that_gains_goes_on(lab, trigger):
    """The control adds that backend just before the rebalance."""
    lab = lab(backends=1, spare_backends=2, serve=server())
    phones = Phones(lab, redial=True)
    phones.dial(4000)
    lab.hover("backend", "add", address(1), *([] if trigger else [address(2)]), "--wait")
    command = lab.popen("operator", "timeout", "45", "hover", "rebalance", "--rate", "20", stderr=subprocess.STDOUT)
    eventually(phones.resets)
    lab.hover("backend", "add", address(2))

    fullest = []
    while len(fullest) < 8 and command.poll() is None:
        fullest.append(phones.load()["backend:0"])
        time.sleep(4.5)
    print(fullest, command.stdout.read() if command.poll() is not None else "")
    assert fullest == sorted(set(fullest), reverse=True)
    assert command.poll() is None
