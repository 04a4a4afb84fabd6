"""The unit tests and the simulation pass."""

import pytest

from .commands import assert_passes, ctests, each_ctest


@pytest.mark.quick
@each_ctest("build")
def test_passes(name):
    assert_passes(*ctests("build")[name])
