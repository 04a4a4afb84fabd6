"""The lab's own commands: what they pass on, what they refuse, and what they leave behind."""

import json
import os
import re
import signal
import subprocess
from pathlib import Path

import pytest
from conftest import BIN, eventually, hover_lab

SMALL = """
duration_s = 60
[fleet]
balancers = 1
backends = 2
[traffic]
connections = 50
packets_per_s = 50
"""


def processes_naming(folder):
    found = []
    for arguments in Path("/proc").glob("[0-9]*/cmdline"):
        try:
            if os.fsencode(folder) in arguments.read_bytes():
                found.append(arguments.parent.name)
        except OSError:
            pass  # It has just ended.
    return found


def test_exec_passes_on_streams_arguments_and_exit_code(lab, tmp_path):
    fleet = lab()
    done = fleet.exec("backend:2", "sh", "-c", 'cat; echo $HOVER_NODE "$@" $PWD >&2; exit 7', "sh", "[a,b]", "--dir",
                      input="hello", check=False, cwd=tmp_path)
    assert (done.returncode, done.stdout, done.stderr) == (7, "hello", f"backend:2 [a,b] --dir {tmp_path}\n")
    assert fleet.exec("phone", "no-such-program", check=False).returncode == 127
    timestamps = "cat /proc/sys/net/ipv4/tcp_timestamps"
    assert (fleet.sh("phone", timestamps), fleet.sh("phone-no-timestamps", timestamps)) == ("1", "0")
    assert fleet.sh("phone", "ip route show default; ip -6 route show default") == ""


def test_backend_changes_are_in_force_when_do_returns(lab):
    fleet = lab(backends=3, spare_backends=1, weights="1,2")
    for event in ["add backend:3", "drain backend:0-1", "undrain backend:1", "weight backend:2 weight=5"]:
        fleet.do(*event.split())
    listed = [(backend["state"], backend["weight"]) for backend in fleet.hover("backend", "list")["backends"]]
    assert listed == [("draining", 1), ("active", 2), ("active", 5), ("active", 2)]


def test_bad_requests_are_refused_by_name(lab, tmp_path):
    fleet = lab()
    for words, named in [("explode backend:0", "explode"), ("kill backend:3", "backend:3"),
                         ("kill balancer:0 for=3", "for"), ("drain balancer:0", "backend")]:
        refusal = fleet.do(*words.split(), check=False)
        assert refusal.returncode == 2 and named in refusal.stderr, refusal.stderr
    for arguments, named in [(["exec", "--dir", fleet.dir, "backend:9", "--", "true"], "backend:9"),
                             (["up", "--dir", fleet.dir, "--balancers", 1, "--backends", 1], "already runs"),
                             (["up", "--dir", tmp_path / "x", "--balancers", 0, "--backends", 1], "--balancers"),
                             (["up", "--dir", tmp_path / "x", "--balancers", 1, "--backends", 1, "--serve", "false"],
                              "--serve"),
                             (["do", "--dir", tmp_path / "x", "rehash"], "no lab is up"),
                             (["run", tmp_path / "missing.toml"], "missing.toml")]:
        refusal = hover_lab(*arguments, check=False)
        assert refusal.returncode == 2 and named in refusal.stderr, refusal.stderr
    assert len(fleet.ecmp()) == 2


def test_a_missing_privilege_is_named(tmp_path):
    done = subprocess.run(["unshare", "--map-root-user", "setpriv", "--bounding-set=-net_admin", BIN / "hover-lab",
                           "up", "--dir", tmp_path, "--balancers=1", "--backends=1"], capture_output=True, text=True)
    assert done.returncode == 2 and "lacks CAP_NET_ADMIN" in done.stderr, done.stderr


def test_a_user_is_told_that_the_lab_needs_root():
    done = subprocess.run(["unshare", "--map-user=1000", BIN / "hover-lab", "demo"], capture_output=True, text=True)
    assert done.returncode == 2 and "needs root" in done.stderr and "sudo" in done.stderr, done.stderr


def test_labs_run_side_by_side_and_down_ends_only_one(lab):
    first, second = lab(backends=1), lab(backends=2)
    lingering = first.popen("phone", "sh", "-c", "echo started; exec sleep 600")
    lingering.stdout.readline()
    first.down()
    assert lingering.returncode == 128 + signal.SIGKILL
    assert processes_naming(first.dir) == []
    assert len(second.hover("backend", "list")["backends"]) == 2


@pytest.mark.parametrize("interruption", [signal.SIGINT, signal.SIGKILL])
def test_an_interrupted_run_leaves_nothing_behind(tmp_path, interruption):
    (tmp_path / "small.toml").write_text(SMALL)
    scratch = tmp_path / "scratch"
    scratch.mkdir()
    run = subprocess.Popen([BIN / "hover-lab", "run", tmp_path / "small.toml"], stderr=subprocess.PIPE, text=True,
                           env={**os.environ, "TMPDIR": str(scratch)}, start_new_session=True)
    assert "the fleet serves" in run.stderr.readline()
    assert len(processes_naming(scratch)) > 10
    os.killpg(run.pid, interruption)
    assert run.wait() != 0
    eventually(lambda: not processes_naming(tmp_path) and not list(scratch.iterdir()))


def run_on_three_machines(folder, scenario, meanwhile="", flags="", exit_code=0):
    """Namespaces on a bridge stand in for the machines, each with a monotonic clock of its own. The shell commands
    `meanwhile` run from the scenario's time 0. Returns the report and the verdict."""
    (folder / "spread.toml").write_text(scenario)
    script = f"""
        set -e; PATH=$PATH:/usr/sbin; mount -t tmpfs none /run
        ip link add switch up type bridge
        for n in 0 1 2; do
            ip netns add m$n
            ip link add port$n up master switch type veth peer name eth0 netns m$n
            ip -n m$n address add 192.0.2.1$n/24 dev eth0
            ip -n m$n link set eth0 up
            ip netns exec m$n unshare --time --monotonic ${{n}}000 {BIN}/hover-lab run spread.toml --dir m$n \\
                --machines 192.0.2.10,192.0.2.11,192.0.2.12 --machine $n {flags} --report report.json &
            machines="$machines $!"
        done
        (until grep -qs begin m0/records/facts-*; do sleep 0.1; done; {meanwhile}) &
        for machine in $machines; do wait $machine; done"""
    done = subprocess.run(["unshare", "--net", "--pid", "--kill-child", "--mount-proc", "sh", "-c", script],
                          cwd=folder, capture_output=True, text=True, timeout=240)
    assert done.returncode == exit_code, done.stdout + done.stderr
    return json.loads((folder / "report.json").read_text()), done.stderr + done.stdout


def test_one_scenario_runs_across_machines(tmp_path):
    report, _ = run_on_three_machines(tmp_path, """
        duration_s = 8
        fleet = {balancers = 3, backends = 6, drain_deadline_s = 2}
        traffic = {connections = 600, packets_per_s = 600, mean_lifetime_s = 10, payload_bytes = [40, 3000]}
        event = [{at_s = 1, do = "deploy", target = "backend:0-1", percent_per_min = 6000, step_s = 1, replace = true},
                 {at_s = 2, do = "kill", target = "balancer:1", for_s = 2, disk = "empty"},
                 {at_s = 5, do = "kill", target = "control:leader"}]""")
    assert report["ok"] and report["moved"] > 0 and report["costs"]["tunnel_packets_per_s"] > 0
    assert report["moved_wait_ms"]["messages"] > 0
    gates = report["growth"]["gate"]
    assert gates["at_s"] == [0, 4, 8] and gates["processes"][0] == 6
    assert all(min(gates[measure]["mean"]) > 0 for measure in ("resident_mb", "descriptors", "bpf_maps", "bpf_mb"))
    facts = (tmp_path / "m0/records").glob("facts-*")
    assert sum(file.read_text().count("killed control") for file in facts) == 1


@pytest.mark.alone
def test_a_flood_reaches_a_balancer_on_its_own_machine_and_one_that_shares(tmp_path):
    """Each fake SYN that a balancer forwards to another machine shows in the tunnel's count."""
    report, _ = run_on_three_machines(tmp_path, """
        duration_s = 4
        fleet = {balancers = 2, backends = 4}
        traffic = {connections = 100, packets_per_s = 100}
        event = [{at_s = 0.5, do = "flood", kind = "syn", flows = 80000, for_s = 2}]""", flags="--balancer-machines 1")
    assert report["ok"] and report["flood_flows"] >= 76000
    # All of the first balancer's half cross, and half of the other's.
    assert report["costs"]["tunnel_packets_per_s"] * 4 > 80000 * 3 / 4 * 0.85


def test_a_partition_stops_replies_between_machines_until_it_heals(tmp_path):
    report, _ = run_on_three_machines(tmp_path, """
        duration_s = 7
        fleet = {balancers = 1, backends = 2}
        traffic = {connections = 400, packets_per_s = 400}
        [[event]]
        at_s = 1
        do = "partition"
        target = "backend:0-1"
        from = ["router", "balancer:0"]
        one_way = true
        for_s = 3""")
    waits = report["waits_by_second"]
    assert waits["over_1_s"][2] == waits["messages"][2] > 0
    assert waits["over_1_s"][6] < waits["messages"][6] / 2


def test_relayed_replies_are_put_down_to_their_backends_between_machines(tmp_path):
    report, verdict = run_on_three_machines(tmp_path, """
        duration_s = 5
        fleet = {balancers = 2, backends = 2}
        traffic = {connections = 400, packets_per_s = 400, mean_lifetime_s = 4}
        event = [{at_s = 1, do = "lose", target = "backend:0-1", from = ["router"], share = 1, for_s = 3}]""")
    assert report["broken"] == report["strays"] == 0 and report["connect_success"] == 1, verdict


def test_the_report_says_which_machine_lost_packets_and_which_held_them(tmp_path):
    """The switch drops all that goes to machine 2 for a moment, and then machine 1's end of the tunnel stands still."""
    report, verdict = run_on_three_machines(tmp_path, """
        duration_s = 5
        fleet = {balancers = 3, backends = 3}
        traffic = {connections = 600, packets_per_s = 2000}""", """
        tc qdisc add dev port2 root pfifo limit 0; sleep 0.2; tc qdisc delete dev port2 root; sleep 1
        supervisor=$(pgrep --newest --full '^[^ ]*hover-lab run .* m1 ')
        kill -STOP $supervisor; sleep 0.8; kill -CONT $supervisor""")
    machines = report["lab_itself"]["machines"]
    assert [sum(machine["dropped"]["tunnel"]) > 0 for machine in machines] == [False, False, True]
    assert sum(machines[1]["dropped"]["devices"]) == 0 and max(machines[1]["longest_hold_ms"]["tunnel"]) > 700
    assert all(0 < max(machine["busy_percent"]) for machine in machines)
    assert re.search(r"machine 2 +dropped \d+ \(tunnel \d+\)", verdict)


def test_the_report_says_where_the_time_went(tmp_path):
    report, verdict = run_on_three_machines(tmp_path, """
        duration_s = 8
        fleet = {balancers = 2, backends = 3}
        traffic = {connections = 600, packets_per_s = 600, rtt_ms = [100, 100]}
        event = [{at_s = 1, do = "kill", target = "backend:1"},
                 {at_s = 3, do = "remove", target = "backend:1", force = true}]""")
    opening, comeback = report["phases"]
    assert opening["clients"] == 600 and opening["connect_s"]["p50"] >= 0.1
    assert comeback["clients"] == report["offline_ms"]["phones"] > 0
    assert 2 < comeback["limit_s"] < comeback["machines_done_s"]["max"]
    assert comeback["clients_done_s"]["p999"] == pytest.approx(report["offline_ms"]["p999"] / 1000, rel=0.05)
    # Each of the three counts all the cores of the one real machine.
    assert sum(comeback["core_states"].values()) == pytest.approx(3 * os.cpu_count(), rel=0.2)
    assert "gate" in comeback["program_cores"] and "where the time goes" in verdict


@pytest.mark.slow
def test_a_machine_that_is_lost_is_named_and_the_others_figures_are_kept(tmp_path):
    report, said = run_on_three_machines(tmp_path, """
        duration_s = 3
        fleet = {balancers = 1, backends = 3}
        traffic = {connections = 300, packets_per_s = 300}""", """
        until grep -qs restored m0/records/facts-*; do sleep 0.01; done; ip link set port1 down""", exit_code=2)
    assert report["lost_machines"] == [1] and not report["ok"] and report["calls"] > 0
    assert "waiting for machine 1 to" in said and "NO VERDICT: machine 1" in said


def test_a_partition_stops_phones_packets_that_come_from_another_machine(tmp_path):
    report, _ = run_on_three_machines(tmp_path, """
        duration_s = 4
        fleet = {balancers = 1, backends = 2}
        traffic = {connections = 600, packets_per_s = 600}
        event = [{at_s = 0, do = "partition", target = "backend:1", from = ["balancer:0"], for_s = 3}]""")
    waits = report["waits_by_second"]
    assert waits["over_1_s"][1] > waits["messages"][1] / 4
    assert not any(any(machine["dropped"][place]) for machine in report["lab_itself"]["machines"]
                   for place in ("routers", "tunnel", "devices")), "a scenario's faults are not the lab's own"
