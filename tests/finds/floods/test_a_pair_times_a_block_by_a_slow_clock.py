"""A fleet of two controllers has had no change for a day. Trigger: one clock is an hour behind as a block of ten
minutes is asked for. Once that clock is set, the block must be in force, unless it was refused."""

import re

from conftest import eventually
from operator_kit import CASES
from recovery_kit import SkewedPlane

DAY, HOUR, BOTH = 1 / 365, 1 / 8760, (0, 1)


@CASES
def test_a_block_outlasts_the_setting_of_a_clock(tmp_path, trigger):
    def restart(*years):
        plane.kill(*plane.processes)
        plane.years = years
        plane.start(*BOTH, bootstrap=True)
        plane.read("/v1/status", [0])

    with SkewedPlane(tmp_path) as plane:
        config = tmp_path / "nodes/fleet.toml"
        config.write_text(re.sub(r"(?m)^controllers = .*", f"controllers = {plane.addresses[:2]}", config.read_text()))
        restart(-DAY, -DAY)
        restart(0, -HOUR if trigger else 0)
        block = {"op": "block", "prefixes": ["198.51.100.1/32"], "for_s": 600}
        status = plane.ask(0, "/v1/changes", block)[0]
        if trigger and status == 503:
            assert "clocks" in plane.read("/v1/status", [0])["changes_wait"]
            plane.change("add", plane.backends(1), nodes=BOTH)
        restart(0, 0)
        if trigger and status == 503:
            plane.insist("/v1/changes", block, BOTH)
        eventually(lambda: not plane.ask(0, "/v1/blocks")[1].get("stale", True))
        assert plane.read("/v1/blocks", BOTH)["prefixes"], "BROKEN: a block of ten minutes has ended in seconds"
