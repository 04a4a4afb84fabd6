"""`make sanitize`: the unit tests, the simulation and the fuzzers pass under ASan and UBSan."""

from .commands import assert_passes, each_ctest


@each_ctest("build/sanitize")
def test_passes(command):
    assert_passes(*command)
