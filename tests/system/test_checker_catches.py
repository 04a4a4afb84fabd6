"""The checker can fail: it catches both rivals, and a product that is broken on purpose, once for each promise."""

import json
import shlex
import shutil
import subprocess

import pytest

from conftest import BIN, ROOT

BUILD = BIN.parent

# Backends change, one crashes, and then every flow moves. The product as it is keeps every promise here.
SCENARIO = """
name = "sabotage"
seed = 5
duration_s = 6
fleet = { balancers = 2, backends = 6, spare_backends = 3, weights = [1, 4] }
traffic = { connections = 1000, packets_per_s = 5000, mean_lifetime_s = 1, no_timestamps_share = 0.5 }
event = [
  { at_s = 0.5, do = "drain", target = "backend:1" },
  { at_s = 0.5, do = "drain", target = "backend:3" },
  { at_s = 0.5, do = "add", target = "backend:6-8" },
  { at_s = 1, do = "rehash" },
  { at_s = 1.5, do = "weight", target = "backend:2", weight = 2 },
  { at_s = 4, do = "kill", target = "backend:4" },
  { at_s = 4.1, do = "rehash" },
]
"""

# The deadline passes with no quorum, which returns only when the lab restores it.
OVERDUE = """
duration_s = 4
fleet = { balancers = 2, backends = 3, drain_deadline_s = 2 }
traffic = { connections = 300, packets_per_s = 300 }
event = [{ at_s = 0.2, do = "drain", target = "backend:0" }, { at_s = 1.5, do = "kill", target = "control:0-1" }]
"""

# The report's row that must catch it, and the edits that make the fault: (file, old text, new text).
FAULTS = {
    "1-a-drain-closes-at-once": ("broken", [
        ("gate/gate.cpp", "member_.close_until(now)", "(member_.drain(now) != 0 ? Instant::max() : Instant::min())")]),
    "2-a-draining-backend-stays-in-service": ("new_on_draining", [
        ("gate/gate.cpp", "member_.is_active()", "true"),
        ("gate/drain/drain.cpp", "opens_nothing_, drain_ != 0 &&", "opens_nothing_, false &&"),
        ("fleet/set/maglev.cpp", "backend.state == BackendState::active", "backend.is_member()"),
        ("balancer/health/health.cpp", "backend.state != BackendState::active", "!backend.is_member()")]),
    "3-a-miss-is-sent-by-the-table": ("strays", [
        ("balancer/balancer.cpp", "lookups_.hold(slow_task, arrival, bytes, now);",
         "if (!arrival.bounced) outbox_.send(place_syn(view_.tables(), arrival), bytes);"
         "lookups_.hold(slow_task, arrival, bytes, now);")]),
    "4-a-ready-balancer-keeps-its-table": ("worst_propagation_ms", [
        ("balancer/balancer.cpp",
         "std::tie(table.version, table.load_serial) <= std::tie(table_version_, table_load_serial_)", "ready()")]),
    "4-a-weight-is-acknowledged-and-forgotten": ("lost_changes", [
        ("control/changes/edit.cpp", "target.weight.value_or(old.backend.weight)", "old.backend.weight")]),
    "5-the-table-ignores-weights": ("worst_share_error", [
        ("fleet/set/maglev.cpp", ", backend.weight * factor});", ", factor});")]),
}


def compile_edited(folder, name, old, new):
    source = ROOT / "src" / name
    text = source.read_text()
    assert old in text, f"{name} no longer has {old!r}: update FAULTS"
    edited = folder / source.name
    edited.write_text(text.replace(old, new))
    commands = json.loads((BUILD / "compile_commands.json").read_text())
    words = shlex.split(next(entry["command"] for entry in commands if entry["file"] == str(source)))
    subprocess.run([*words[:words.index("-o")], "-w", "-O1", "-o", f"{edited}.o", "-c", edited], cwd=BUILD, check=True)
    return f"{edited}.o"


def build_broken_lab(folder, edits):
    """Links the edited files ahead of the libraries that hold the true ones. The lab runs the `hover` beside it."""
    objects = [compile_edited(folder, *edit) for edit in edits]
    commands = subprocess.run(["ninja", "-t", "commands", "hover"], cwd=BUILD, check=True, capture_output=True,
                              text=True).stdout
    words = shlex.split(commands.splitlines()[-1].split("&&")[1])
    output = words.index("-o")
    subprocess.run([*words[:output], *objects, "-o", folder / "hover", *words[output + 2:]], cwd=BUILD, check=True)
    return shutil.copy(BIN / "hover-lab", folder)


def caught(report, row):
    return report["exit_code"] == 1 and any(line.startswith(row) for line in report["broken_promises"])


def test_the_product_passes_the_scenario(run_scenario):
    report = run_scenario(SCENARIO)
    assert report["exit_code"] == 0, report["output"]
    assert report["share_pools"] > 0 and report["moved"] > report["moved_without_lookup"]


@pytest.mark.parametrize("rival", ["maglev", "previous-owner"])
def test_a_rival_is_caught(run_scenario, rival):
    report = run_scenario(SCENARIO, "--rival", rival)
    assert caught(report, "broken") and caught(report, "strays"), report["output"]


@pytest.mark.parametrize("fault", FAULTS)
def test_a_broken_product_is_caught(run_scenario, tmp_path, fault):
    row, edits = FAULTS[fault]
    report = run_scenario(SCENARIO, program=build_broken_lab(tmp_path, edits))
    assert caught(report, row), report["output"]


def test_a_drain_that_is_overdue_at_the_end_is_judged(run_scenario, tmp_path):
    report = run_scenario(OVERDUE)
    assert report["exit_code"] == 0, report["output"]
    never_closes = [("gate/standing.cpp", "return due_drain(now) != 0 &&", "return false &&")]
    report = run_scenario(OVERDUE, program=build_broken_lab(tmp_path, never_closes))
    assert caught(report, "open_past_deadline"), report["output"]


@pytest.mark.parametrize("rival, event", [("maglev", 'do = "kill", target = "balancer:0"'),
                                          ("previous-owner", 'do = "drain", target = "backend:0"')])
def test_a_rival_survives_what_it_was_designed_for(run_scenario, rival, event):
    report = run_scenario(f"""
        name = "fair"
        seed = 5
        duration_s = 3
        fleet = {{ balancers = 3, backends = 5 }}
        traffic = {{ connections = 1000, packets_per_s = 2000, ipv6_share = 0.5 }}
        event = [{{ at_s = 0.5, {event} }}, {{ at_s = 2, do = "rehash" }}]
        """, "--rival", rival)
    assert report["broken"] == 0 and report["moved"] > 500, report["output"]
