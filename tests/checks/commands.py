"""Lets a check that is a program of its own wait in the tests' queue."""

import json
import re
import subprocess
import tempfile
from pathlib import Path

import pytest

ROOT = Path(__file__).resolve().parents[2]
FAILED_CASE = re.compile(r"^\[  FAILED  \] ([\w/]+\.[\w/]+)", re.MULTILINE)
FAILED_LINE = re.compile(r"(\w+\.[ch]pp:\d+): Failure$", re.MULTILINE)


def assert_passes(*command):
    """A summary shows only a failure's first line, so that names the gtest cases and the lines that failed."""
    with tempfile.TemporaryFile("w+", errors="replace") as output:
        try:
            status = subprocess.run(command, cwd=ROOT, stdin=subprocess.DEVNULL, stdout=output).returncode
        finally:
            output.seek(0)
            print(text := output.read(), end="")
    failed = list(dict.fromkeys(FAILED_CASE.findall(text)))[:5] + list(dict.fromkeys(FAILED_LINE.findall(text)))[:5]
    assert status == 0, f"exit {status}: {'; '.join(failed) or 'see its output below'}"


def ctests(build):
    """That build folder's tests by name. One has a command only once its program has been built."""
    listing = json.loads(subprocess.check_output(["ctest", "--show-only=json-v1"], cwd=ROOT / build))
    assert listing["tests"], f"{build} has no tests"
    return {test["name"]: test.get("command") for test in listing["tests"]}


def each_ctest(build):
    """Runs a test once for each of those, by `name`. Unlike the others, some unit tests wait for real clocks."""
    return pytest.mark.parametrize("name", [
        pytest.param(name, marks=[] if name.startswith("unit") else pytest.mark.computes) for name in ctests(build)])
