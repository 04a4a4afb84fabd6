"""N5, N14. A zone's backends were cut off for 15 s, and chose heirs among themselves. They kept those when the cut had
healed, and revoked the other zone's copies. When the zone was then lost and removed, nobody reset its phones."""

import time

import pytest
from conftest import eventually
from resets_kit import Phones, addresses, gate_metric, server, within

WEST, EAST = (0, 1, 2), (3, 4, 5)


@pytest.mark.parametrize("trigger", [True, False], ids=["trigger", "control"])
def test_a_lost_zones_phones_are_reset(lab, trigger):
    lab = lab(backends=6, serve=server())
    lab.hover("backend", "add", *addresses(*WEST), "--zone", "west")
    lab.hover("backend", "add", *addresses(*EAST), "--zone", "east")
    phones = Phones(lab)
    phones.dial(120)
    eventually(lambda: all(gate_metric(lab, index, "heirs") == 2 for index in WEST))
    if trigger:
        lab.do("partition", "backend:0-2", "from=backend:3-5,balancer:all,control:all", "for_s=15")
        time.sleep(25)
    assert all(gate_metric(lab, index, "heirs") == 2 for index in WEST) and not phones.resets()

    lab.do("kill", "backend:0-2")
    lab.hover("backend", "remove", "--zone", "west", "--force")

    def untold():
        load = phones.load()
        return sum(load[f"backend:{index}"] for index in WEST)

    within(45, lambda: untold() == 0)
    print(len(phones.resets()), "were reset")
    assert untold() == 0
