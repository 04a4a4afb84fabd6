"""The runner loses no failure, keeps a marked test's cores for it, and excuses only a known issue's own assertion."""

import json
import os
import re
import subprocess
import sys

from .commands import ROOT

OUTCOMES = '''
import os
import pytest
from known import known_issue

def start_lab():
    assert not "started"

def test_passes():
    assert True

def test_fails():
    assert False

def test_dies():
    os._exit(0)

@known_issue(kind="Any")
def test_its_last_assertion():
    assert True
    assert (1 ==
            2)

@known_issue(kind="Any", at="started")
def test_the_assertion_that_it_names():
    start_lab()

@known_issue(kind="Any")
def test_an_earlier_assertion():
    assert False
    assert False

@known_issue(kind="Any")
def test_an_assertion_of_the_harness():
    assert start_lab()

@known_issue(kind="Any")
def test_an_exception():
    assert 1 / 0
'''

NEIGHBOURS = '''
import json, os, time
import pytest

@pytest.mark.parametrize("name", [*"abcdef", pytest.param("alone", marks=pytest.mark.alone)])
def test_notes_its_cores(name):
    began = time.monotonic()
    time.sleep(0.5)
    with open(name + ".json", "w") as file:
        json.dump([began, time.monotonic(), list(os.sched_getaffinity(0))], file)
'''


def run(folder, source):
    (folder / "test_sample.py").write_text(source)
    return subprocess.run([sys.executable, ROOT / "tests/runner", "-p", "known", "-rA", "--basetemp", folder / "tmp"],
                          cwd=folder, env=os.environ | {"PYTHONPATH": ROOT / "tests/finds/kits", "PYTEST_ADDOPTS": ""},
                          capture_output=True, text=True, timeout=60)


def test_every_outcome_is_reported(tmp_path):
    done = run(tmp_path, OUTCOMES)
    outcomes = {name: outcome for outcome, name in re.findall(r"^([A-Z]+) \S+::test_(\w+)", done.stdout, re.M)}
    assert outcomes == {"passes": "PASSED", "fails": "FAILED", "dies": "FAILED", "its_last_assertion": "XFAIL",
                        "the_assertion_that_it_names": "XFAIL", "an_earlier_assertion": "FAILED",
                        "an_assertion_of_the_harness": "FAILED", "an_exception": "FAILED"}, done.stdout
    assert done.returncode == 1


def test_no_test_shares_the_cores_of_one_that_runs_alone(tmp_path):
    assert run(tmp_path, NEIGHBOURS).returncode == 0
    began, ended, cores = json.loads((tmp_path / "alone.json").read_text())
    for name in "abcdef":
        other_began, other_ended, other_cores = json.loads((tmp_path / f"{name}.json").read_text())
        assert other_began > ended or other_ended < began or not set(cores) & set(other_cores)
