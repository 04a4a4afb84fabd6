"""N5, N14. A running fleet's backends were given their zones one at a time. The first gate never heard of the others'
zones, and kept both of its heirs in its own. When that zone was lost and removed, its phones were never reset."""

import time

import pytest
from conftest import eventually
from resets_kit import Phones, address, gate_metric, server, within

ZONES = ["west", "east"] * 3


@pytest.mark.parametrize("trigger", [True, False], ids=["trigger", "control"])
def test_a_lost_zones_phones_are_reset(lab, trigger):
    """The control names each whole zone in one command."""
    lab = lab(backends=len(ZONES), serve=server())
    phones = Phones(lab)
    west = [index for index, zone in enumerate(ZONES) if zone == "west"]

    def dial():
        phones.dial(120)
        eventually(lambda: all(gate_metric(lab, index, "heirs") == 2 for index in west))

    dial()
    if trigger:
        for index, zone in enumerate(ZONES):
            lab.hover("backend", "add", address(index), "--zone", zone)
            time.sleep(1)
    else:
        for name in set(ZONES):
            lab.hover("backend", "add", *(address(index) for index, zone in enumerate(ZONES) if zone == name),
                      "--zone", name)
    time.sleep(5)
    assert all(gate_metric(lab, index, "heirs") == 2 for index in west)

    for index in west:
        lab.do("kill", f"backend:{index}")
    lab.hover("backend", "remove", "--zone", "west", "--force")

    def untold():
        return {name: count for name, count in phones.load().items() if int(name.split(":")[1]) in west}

    within(45, lambda: not untold())
    print(len(phones.resets()), "were reset")
    assert untold() == {}
