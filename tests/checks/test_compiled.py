"""The unit tests and the simulation pass."""

from .commands import assert_passes, each_ctest


@each_ctest("build")
def test_passes(command):
    assert_passes(*command)
