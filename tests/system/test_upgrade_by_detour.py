"""A balancer that is cut off from a gate hears nothing from it unasked. Its detour must still work, through a relay
of either release, after the gate restarts on the other."""

import pytest

from balancer_kit import balancer_metric, fates, wired
from conftest import eventually
from releases import LabReleases

FIRST_BALANCER = "10.0.16.1"


@pytest.mark.slow
@pytest.mark.parametrize("relays", ["old", "new"])
def test_a_detour_outlasts_its_gates_way_back_and_its_upgrade(tmp_path, monkeypatch, relays):
    releases = LabReleases(tmp_path, monkeypatch, "old")  # So the upgrade is not finished.
    releases.choose(relays, "balancer")
    releases.choose("new", "gate", FIRST_BALANCER)
    with wired(tmp_path / "lab") as fleet:
        calls = fleet.calls(100, timestamps=False)
        fleet.lab.do("partition", "balancer:0", "from=backend:0", "for_s=120")
        eventually(lambda: balancer_metric(fleet, 0, "detoured_backends") == 1)
        for release in "old", "new":
            releases.choose(release, "gate")
            fleet.lab.do("kill", "gate:0", "for_s=3")
            eventually(lambda: balancer_metric(fleet, 0, "silent_backends") == 1)
            eventually(lambda: balancer_metric(fleet, 0, "silent_backends") == 0)
            fleet.lab.do("rehash")
            assert fates(calls, 10) == {"answered": 100}
            assert balancer_metric(fleet, 0, "detoured_backends") == 1
