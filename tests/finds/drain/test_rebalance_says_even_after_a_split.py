"""N10. With a service split between two pools, `hover rebalance` said that the load was even, and exited with 0, while
a backend held 1.38 times its share. It counted the phones that had redialled to the other pool as still to come."""

import time

import pytest
from resets_kit import Phones, address, server


@pytest.mark.parametrize("trigger", [True, False], ids=["trigger", "control"])
def test_an_even_load_is_even(lab, trigger):
    """The control's second pool gets 0%."""
    lab = lab(backends=1, spare_backends=2, serve=server())
    phones = Phones(lab, redial=True)
    phones.dial(800)
    lab.hover("backend", "add", address(1), "--wait")
    phones.dial(200)
    lab.hover("backend", "add", address(2), "--pool", "green")
    lab.hover("service", "split", "default", *(["default=50", "green=50"] if trigger else ["default=100", "green=0"]))
    time.sleep(3)

    answer = lab.hover("rebalance", "--rate", "200")
    time.sleep(2)
    load = phones.load()
    fullest = load["backend:0"] / ((load["backend:0"] + load["backend:1"]) / 2)
    print(answer, load, f"the fullest has {fullest:.2f} times its share of its pool")
    assert answer["state"] == "even" and load.total() == 1000
    assert fullest <= 1.06
