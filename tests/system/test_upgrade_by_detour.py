"""A balancer that is cut off from a gate hears nothing from it unasked. It must still find out, through a relay of
either release, which format the gate speaks after each restart."""

import shutil

import pytest

import conftest
from balancer_kit import balancer_metric, fates, wired
from conftest import BIN, eventually
from releases import last_program

FIRST_BALANCER = "10.0.16.1"


@pytest.mark.parametrize("relays", ["old", "new"])
def test_a_detour_outlasts_its_gates_way_back_and_its_upgrade(tmp_path, monkeypatch, relays):
    programs = {"old": last_program(tmp_path), "new": BIN / "hover"}
    gate = tmp_path / "gate-program"
    gate.symlink_to(programs["new"])
    # The lab runs the `hover` that lies beside it. Old controllers keep the set in a format that old gates read.
    (tmp_path / "hover").write_text(f"""#!/bin/sh
        case "$*" in
          balancer*{FIRST_BALANCER}*) ;;
          balancer*) exec {programs[relays]} "$@";;
          gate*) exec {gate} "$@";;
          controller*) exec {programs["old"]} "$@";;
        esac
        exec {programs["new"]} "$@"
        """)
    (tmp_path / "hover").chmod(0o755)
    monkeypatch.setitem(conftest.hover_lab.__kwdefaults__, "program", shutil.copy(BIN / "hover-lab", tmp_path))

    with wired(tmp_path / "lab") as fleet:
        calls = fleet.calls(100, timestamps=False)
        fleet.lab.do("partition", "balancer:0", "from=backend:0", "for_s=120")
        eventually(lambda: balancer_metric(fleet, 0, "detoured_backends") == 1)
        for release in "old", "new":
            gate.unlink()
            gate.symlink_to(programs[release])
            fleet.lab.do("kill", "gate:0", "for_s=3")
            eventually(lambda: balancer_metric(fleet, 0, "silent_backends") == 1)
            eventually(lambda: balancer_metric(fleet, 0, "silent_backends") == 0)
            fleet.lab.do("rehash")
            assert fates(calls, 10) == {"answered": 100}
            assert balancer_metric(fleet, 0, "detoured_backends") == 1
