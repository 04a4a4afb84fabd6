"""Another agent's BPF program on one of a backend's devices."""

import sys

TCX_PASS, TCX_NEXT = 0, -1
SIDES = {"ingress": 46, "egress": 47}

# Attaches `return VERDICT`. It goes with the device.
AGENT = """
import ctypes, socket, sys
bpf = ctypes.CDLL("libbpf.so.1")
SCHED_CLS = 3
device, side, verdict = sys.argv[1:]
code = b"\\xb7\\0\\0\\0" + int(verdict).to_bytes(4, "little", signed=True) + b"\\x95" + bytes(7)
program = bpf.bpf_prog_load(SCHED_CLS, b"agent", b"MIT", code, ctypes.c_size_t(2), None)
assert program >= 0 and bpf.bpf_prog_attach(program, socket.if_nametoindex(device), int(side), 0) == 0
"""

COUNT = """
import ctypes, socket, sys
count, device = ctypes.c_uint(), socket.if_nametoindex(sys.argv[1])
assert ctypes.CDLL("libbpf.so.1").bpf_prog_query(device, int(sys.argv[2]), 0, None, None, ctypes.byref(count)) == 0
print(count.value)
"""


def attach_tcx(site, device, side, ends_the_list):
    """On backend 0. The program drops nothing."""
    site.lab.exec("backend:0", sys.executable, "-Sc", AGENT, device, SIDES[side],
                  TCX_PASS if ends_the_list else TCX_NEXT)


def count_tcx(site, device, side):
    return int(site.lab.exec("backend:0", sys.executable, "-Sc", COUNT, device, SIDES[side]).stdout)
