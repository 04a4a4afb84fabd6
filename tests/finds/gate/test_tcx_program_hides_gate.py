"""C1, H4, L11. A monitoring agent attaches a program to a backend's device by tcx, as current BPF libraries do. It lets
every packet pass. Such programs run before all filters, so the gate's never runs, and every connection hangs. In the
control the program leaves the verdict to whatever comes next."""

import sys
import time

from gate_kit import TRIGGER, fates, fleet  # noqa: F401

TCX_PASS, TCX_NEXT = 0, -1

# Attaches `return VERDICT` where packets come in by eth0. It goes with the device.
AGENT = """
import ctypes, socket, sys
bpf = ctypes.CDLL("libbpf.so.1")
SCHED_CLS, TCX_INGRESS = 3, 46
code = b"\\xb7\\0\\0\\0" + int(sys.argv[1]).to_bytes(4, "little", signed=True) + b"\\x95" + bytes(7)
program = bpf.bpf_prog_load(SCHED_CLS, b"agent", b"MIT", code, ctypes.c_size_t(2), None)
assert program >= 0 and bpf.bpf_prog_attach(program, socket.if_nametoindex("eth0"), TCX_INGRESS, 0) == 0
"""


@TRIGGER
def test_connections_outlive_a_tcx_program_on_the_backends_device(fleet, trigger):  # noqa: F811
    site = fleet()
    calls = site.mixed_calls(3)
    site.lab.exec("backend:0", sys.executable, "-Sc", AGENT, TCX_PASS if trigger else TCX_NEXT)
    time.sleep(2)
    seen = fates(calls, patience_s=15)
    assert seen == {"works": len(calls)}, f"BROKEN: with a program that passes everything, connections met {seen}"
