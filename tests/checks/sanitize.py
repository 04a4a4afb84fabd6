"""`make sanitize`: the unit tests, the simulation and the fuzzers pass under ASan and UBSan."""

import pytest

from .commands import assert_passes, ctests, each_ctest

BUILD = "build/sanitize"


@pytest.mark.wide
@pytest.mark.builds
def test_they_build():
    assert_passes("make", "sanitized-programs")


@each_ctest(BUILD)
def test_passes(name):
    assert_passes(*ctests(BUILD)[name])
