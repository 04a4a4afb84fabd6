"""`make kernels`: Debian's kernels take the BPF programs. Their verifiers refuse some that later ones accept."""

import subprocess

import pytest

from .commands import ROOT, assert_passes

# Debian 12 has this second kernel, and Debian 13 has not.
LATER = subprocess.check_output(["apt-cache", "pkgnames", "linux-image-6.12-amd64"], text=True).split()


@pytest.mark.quick
@pytest.mark.parametrize("kernel", ["linux-image-amd64", *(name for name in LATER if name.endswith("amd64"))])
def test_the_programs_load(kernel):
    assert_passes("tools/on_debian_kernel.sh", f"{ROOT}/tests/system/load_programs.sh {ROOT}/build/bin", kernel)
