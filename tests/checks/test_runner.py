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
    print("its own", "output")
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

@pytest.mark.parametrize("name", [*"abcde", pytest.param("f", marks=pytest.mark.computes),
                                  pytest.param("alone", marks=pytest.mark.alone)])
def test_notes_its_cores(name):
    began = time.monotonic()
    time.sleep(0.5)
    with open(name + ".json", "w") as file:
        json.dump([began, time.monotonic(), list(os.sched_getaffinity(0))], file)
'''

TIERS = '''
import pytest

def test_new():
    pass

@pytest.mark.slow
def test_slow():
    pass

@pytest.mark.apart
def test_apart():
    pass

@pytest.mark.alone
@pytest.mark.quick
def test_chosen():
    pass
'''

BUILT = '''
import os, time
import pytest

def test_runs_it():
    assert os.path.exists("program")

@pytest.mark.builds
def test_builds_it():
    time.sleep(0.5)
    open("program", "w").close()
'''


def run(folder, source, *flags):
    (folder / "test_sample.py").write_text(source)
    command = [sys.executable, ROOT / "tests/runner", "-p", "known", "-rA", "--basetemp", folder / "tmp", *flags]
    return subprocess.run(command, cwd=folder,
                          env=os.environ | {"PYTHONPATH": ROOT / "tests/finds/kits", "PYTEST_ADDOPTS": ""},
                          capture_output=True, text=True, timeout=60)


def outcomes(done):
    return {name: outcome for outcome, name in re.findall(r"^([A-Z]+) \S+::test_(\w+)", done.stdout, re.M)}


def test_every_outcome_is_reported(tmp_path):
    done = run(tmp_path, OUTCOMES)
    assert outcomes(done) == {"passes": "PASSED", "fails": "FAILED", "dies": "FAILED", "its_last_assertion": "XFAIL",
                              "the_assertion_that_it_names": "XFAIL", "an_earlier_assertion": "FAILED",
                              "an_assertion_of_the_harness": "FAILED", "an_exception": "FAILED"}, done.stdout
    assert done.returncode == 1
    before_the_summary = done.stdout.partition("= FAILURES =")[0]
    assert "its own output" in before_the_summary and "its process died" in before_the_summary


def test_the_quick_tier_has_new_tests_and_chosen_ones(tmp_path):
    assert outcomes(run(tmp_path, TIERS, "--quick")) == {"new": "PASSED", "chosen": "PASSED"}


def test_a_files_tests_wait_for_its_build(tmp_path):
    assert outcomes(run(tmp_path, BUILT)) == {"builds_it": "PASSED", "runs_it": "PASSED"}


def test_no_test_shares_the_cores_of_one_that_runs_alone(tmp_path):
    assert run(tmp_path, NEIGHBOURS).returncode == 0
    began, ended, cores = json.loads((tmp_path / "alone.json").read_text())
    for name in "abcdef":
        other_began, other_ended, other_cores = json.loads((tmp_path / f"{name}.json").read_text())
        assert other_began > ended or other_ended < began or not set(cores) & set(other_cores)
