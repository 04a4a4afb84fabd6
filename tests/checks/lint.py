"""`make lint`: layout, licence marks, formatting, the linters and the types."""

import os
import sys

import pytest

from .commands import ROOT, assert_passes


def sources(ending, folders=("src", "lab", "tests", "tools", "journal")):
    return sorted(path.relative_to(ROOT) for folder in folders for path in (ROOT / folder).rglob(f"*.{ending}"))


def test_folders_depend_one_way():
    assert_passes(sys.executable, "tools/check_layers.py")


def test_licence_marks():
    assert_passes(sys.executable, "tools/check_licences.py")


def test_clang_format():
    assert_passes("clang-format-19", "--dry-run", "--Werror", *sources("[ch]pp"))


@pytest.mark.wide
def test_clang_tidy():
    assert_passes(sys.executable, "tools/tidy.py", "build/sanitize", f"--jobs={len(os.sched_getaffinity(0))}")


@pytest.mark.computes
def test_flake8():
    assert_passes(sys.executable, "-m", "flake8")


def test_mypy():
    assert_passes(sys.executable, "-m", "mypy", *sources("py", folders=("src", "lab", "tools", "journal")))


def test_shellcheck():
    assert_passes("shellcheck", ".ci/run", "tools/install-packages", *ROOT.glob("packaging/debian/*"), *sources("sh"))
