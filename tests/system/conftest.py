"""What the system tests share: the built programs, and labs that are taken down after each test."""

import json
import os
import shutil
import subprocess
import time
from pathlib import Path

import pytest
from known import pytest_runtest_makereport  # noqa: F401

ROOT = Path(__file__).resolve().parents[2]
BIN = Path(os.environ.get("HOVER_BIN", ROOT / "build/bin"))
SCENARIOS = ROOT / "lab/scenarios"


def hover_lab(*arguments, program=BIN / "hover-lab", check=True, timeout=120, **options):
    done = subprocess.run([program, *map(str, arguments)], capture_output=True, text=True, timeout=timeout,
                          **options)
    assert not check or done.returncode == 0, f"hover-lab {arguments}:\n{done.stdout}{done.stderr}"
    return done


def release_package(version):
    return subprocess.check_output([ROOT / "tools/build_release.sh", version], text=True).strip()


def eventually(condition, patience_s=20):
    """Returns the first true value of `condition()`."""
    deadline = time.monotonic() + patience_s
    while not (value := condition()):
        assert time.monotonic() < deadline, f"still false after {patience_s} s"
        time.sleep(0.05)
    return value


class Lab:
    """A lab that is up. Nodes are named as `hover-lab exec` names them."""

    def __init__(self, folder):
        self.dir = folder
        self.started = []

    def do(self, *words, check=True):
        return hover_lab("do", "--dir", self.dir, *words, check=check)

    def exec(self, node, *command, **options):
        return hover_lab("exec", "--dir", self.dir, node, "--", *command, **options)

    def sh(self, node, script, **options):
        return self.exec(node, "sh", "-c", script, **options).stdout.strip()

    def popen(self, node, *command, **options):
        """Starts a program and does not wait. It ends with the lab."""
        options = {"stdout": subprocess.PIPE, "text": True, **options}
        process = subprocess.Popen([BIN / "hover-lab", "exec", "--dir", self.dir, node, "--", *command], **options)
        self.started.append(process)
        return process

    def hover(self, *arguments):
        """Runs an operator's command with --json, and returns what it printed."""
        return json.loads(self.exec("operator", "hover", *arguments, "--json").stdout)

    def address(self, node):
        return self.sh(node, "echo $HOVER_ADDRESS")

    def ecmp(self):
        """The addresses of the balancers that the router sends to."""
        return (self.dir / "ecmp-0").read_text().split()

    def down(self):
        hover_lab("down", "--dir", self.dir)
        for process in self.started:
            process.wait(timeout=10)
        remove_etcd_logs(self.dir)


def remove_etcd_logs(folder):
    """etcd reserves 128 MB for each member's log."""
    for reserved in [*folder.rglob("*.wal"), *folder.rglob("[01].tmp")]:
        reserved.unlink()


@pytest.fixture(autouse=True)
def free_the_disk(tmp_path, request):
    """pytest keeps every test's folder in /tmp, which Debian 13 holds in memory. Only a failure's is of use."""
    failed_before = request.session.testsfailed
    yield
    remove_etcd_logs(tmp_path)
    if request.session.testsfailed == failed_before:
        shutil.rmtree(tmp_path)


@pytest.fixture
def lab(tmp_path):
    """`lab(balancers=2, spare_backends=1, serve="...")` brings up a lab with those flags."""
    labs = []

    def bring_up(balancers=2, backends=3, **flags):
        folder = tmp_path / f"lab{len(labs)}"
        flags.update(balancers=balancers, backends=backends)
        hover_lab("up", "--dir", folder, *(f"--{name.replace('_', '-')}={value}" for name, value in flags.items()))
        labs.append(Lab(folder))
        return labs[-1]

    yield bring_up
    for running in labs:
        running.down()


@pytest.fixture
def run_scenario(tmp_path):
    """`run_scenario(path or TOML text, flags...)` returns the report, with `exit_code` and `output` added."""

    def run(scenario, *flags, **options):
        if isinstance(scenario, str):
            (tmp_path / "scenario.toml").write_text(scenario)
            scenario = tmp_path / "scenario.toml"
        report = tmp_path / "report.json"
        report.write_text("")
        done = hover_lab("run", scenario, "--report", report, "--dir", tmp_path / "run", *flags, check=False,
                         timeout=600, **options)
        output = done.stdout + done.stderr
        assert report.read_text(), output
        return {**json.loads(report.read_text()), "exit_code": done.returncode, "output": output}

    return run
