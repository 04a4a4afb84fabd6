"""Linux 6.12 gives a chain of BPF calls 512 bytes of stack in all. Later kernels load programs that take more."""

import re
import subprocess

import pytest

from conftest import BIN


def functions_of(path):
    """Each function's own stack, as the verifier rounds it, and the functions that it calls."""
    listing = subprocess.check_output(["llvm-objdump-19", "--disassemble", "--reloc", path], text=True)
    parts = re.split(r"^[0-9a-f]+ <(\w+)>:$", listing, flags=re.M)[1:]
    for name, code in zip(parts[::2], parts[1::2]):
        slots = re.findall(r"\(r10 - 0x(\w+)\)", code)
        addresses = [offset for _, offset in re.findall(r"(r\d) = r10\n(?:.*\n)*?.*\t\1 \+= -0x(\w+)", code)]
        depth = max((int(offset, 16) for offset in slots + addresses), default=0)
        yield name, (-(-depth // 16) * 16, set(re.findall(r"R_BPF_64_32\s+(\w+)", code)))


@pytest.mark.parametrize("program", ["balancer", "gate", "endpoints"])
def test_no_chain_of_calls_takes_more_stack_than_debians_kernel_allows(program):
    functions = dict(functions_of(BIN.parent / f"{program}.bpf.o"))

    def deepest_chain(name):
        own, callees = functions[name]
        below, chain = max(map(deepest_chain, callees & functions.keys()), default=(0, []))
        return own + below, [f"{name}: {own}", *chain]

    depth, chain = max(map(deepest_chain, functions))
    assert 0 < depth <= 512, chain
