"""Each benchmark checks where its packets go, and stops at a wrong answer. Here each runs briefly, so that none rots
between the times that someone wants its figures. No time or rate is judged."""

import json

import pytest

from conftest import hover_lab

ROWS = {
    "mix": ["kestrel_mix", "kestrel_mix_foreign"],
    "xdp": ["stamped", "tracked", "syn_flood", "ack_flood"],
    "veth": ["veth", "veth_one_crossing"],
    "sockets": ["sockets_1"],
    "memory": ["balancer_memory"],
    "backend": ["fake_syn", "connection"],
    "upload": ["upload", "upload_cost"],
    "whole-path": [f"path_{work}{host}" for host in ("", "_firewall")
                   for work in "chat busy paced rest upload download connection stray syn".split()],
}

# These run a small fleet on each engine.
FLEET_ROWS = {
    "waits": ["crash_wait", "stop_wait"],
    "gate": ["gate_kestrel", "gate_dense"],
}

# These figures count right answers, so each is zero if the process under test gave none.
ANSWERS = {
    "balancer": ["rescue_lookups_per_s", "rehash_lookups_per_s", "storm_claims_per_s"],
    "newcomer": ["calm_questions", "flood_questions"],
    "gate": ["connections", "rescue_lookups_per_s", "rehash_lookups_per_s"],
    "controller": ["deploy_changes_per_s"],
}


def report_of(folder, *arguments):
    hover_lab(*arguments, "--report", folder / "report.json", timeout=300)
    return json.loads((folder / "report.json").read_text())


@pytest.mark.apart
@pytest.mark.parametrize("group", ROWS)
def test_bench_gets_right_answers(tmp_path, group):
    rows = report_of(tmp_path, "bench", "--quick", "--rounds=1", f"--only={group}")["rows"]
    assert list(rows) == ROWS[group]
    assert all(row["windhover"]["median"] > 0 for row in rows.values()), rows


@pytest.mark.apart
@pytest.mark.parametrize("group", FLEET_ROWS)
def test_the_benchmark_measures_fleets(tmp_path, group):
    report = report_of(tmp_path, "bench", "--quick", "--rounds=1", f"--only={group}")
    rows = report["rows"]
    assert list(rows) == FLEET_ROWS[group]
    assert all(row[engine]["median"] > 0 for row in rows.values() for engine in ("xdp", "udp")), rows
    assert report["failed_runs"] == []


@pytest.mark.parametrize("role", ANSWERS)
def test_bench_scale_gets_right_answers(tmp_path, role):
    fleet = ["--balancers=4", "--backends=100", "--connections=100000"]
    figures = report_of(tmp_path, "bench-scale", *fleet, f"--roles={role}")[role]
    assert all(figures[name] > 0 for name in ANSWERS[role]), figures
    assert all(count == 0 for name, count in figures.items() if name.endswith("_not_rescued")), figures
