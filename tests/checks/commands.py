"""Lets a check that is a program of its own wait in the tests' queue."""

import json
import subprocess
from pathlib import Path

import pytest

ROOT = Path(__file__).resolve().parents[2]


def assert_passes(*command):
    assert subprocess.run(command, cwd=ROOT, stdin=subprocess.DEVNULL).returncode == 0, "see its output below"


def each_ctest(build):
    """Runs a test once for each of that build folder's tests, with its `command`."""
    listing = json.loads(subprocess.check_output(["ctest", "--show-only=json-v1"], cwd=ROOT / build))
    assert listing["tests"], f"{build} has no tests"
    return pytest.mark.parametrize("command", [pytest.param(test.get("command"), id=test["name"])
                                               for test in listing["tests"]])
