"""Each benchmark checks where its packets go, and stops at a wrong answer. Here each runs briefly, so that none rots
between the times that someone wants its figures. No time or rate is judged."""

import contextlib
import json
import os
import select
import signal
import subprocess
from pathlib import Path

import pytest

from conftest import BIN, eventually, hover_lab

ROWS = {
    "mix": ["kestrel_mix", "kestrel_mix_foreign"],
    "xdp": ["stamped", "tracked", "syn_flood", "ack_flood"],
    "veth": ["veth", "veth_one_crossing"],
    "sockets": ["sockets_1"],
    "memory": ["balancer_memory"],
    "backend": ["fake_syn", "connection"],
    "upload": ["upload", "upload_cost"],
    "quic": ["quic", "path_quic"],
    "whole-path": [f"path_{work}{host}" for host in ("", "_firewall")
                   for work in "chat busy paced rest upload download connection stray syn".split()],
}

# These run a small fleet on each engine.
FLEET_ROWS = {
    "waits": ["crash_wait", "stop_wait"],
    "gate": ["gate_kestrel", "gate_dense"],
}

# Each of these figures is zero if the process under test was given nothing to answer, or answered nothing.
ANSWERS = {
    "balancer": ["rescue_lookups_per_s", "rehash_lookups_per_s", "storm_claims_per_s"],
    "newcomer": ["calm_wait_max_s", "flood_questions"],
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
    assert figures.get("flood_fakes_followed", 0) <= 3, "about one in a million matches a claim of so small a fleet"


def gate_under(pid):
    with contextlib.suppress(OSError):  # Its other children and threads come and go.
        for children in Path(f"/proc/{pid}/task").glob("*/children"):
            for child in children.read_text().split():
                if Path(f"/proc/{child}/cmdline").read_text().split("\0")[1:2] == ["gate"]:
                    return int(child)
    return None


def test_a_benchmark_that_is_killed_leaves_no_gate(tmp_path):
    command = [BIN / "hover-lab", "bench", "--only=upload"]
    with subprocess.Popen(command, env=os.environ | {"TMPDIR": str(tmp_path)}) as bench:
        try:
            gate = os.pidfd_open(eventually(lambda: gate_under(bench.pid), 120))
        finally:
            bench.kill()
    has_ended = select.select([gate], [], [], 60)[0]
    if not has_ended:
        signal.pidfd_send_signal(gate, signal.SIGKILL)
    os.close(gate)
    assert has_ended
