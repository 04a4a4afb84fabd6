"""H4, L11. A tcx program that lets every packet pass is on a backend's device when its gate restarts. It hides the
gate's probes, so the backend is left out, and no phone's packet comes that would make the gate go before it. In the
control the program leaves the verdict to whatever comes next."""

import sys

from gate_kit import TRIGGER, fleet  # noqa: F401
from known import known_issue

pytestmark = known_issue("Backend hosts")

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
def test_a_gate_that_starts_behind_a_tcx_program_takes_phones(fleet, trigger):  # noqa: F811
    site = fleet(backends=2)
    site.lab.do("kill", "gate:0")
    site.lab.exec("backend:0", sys.executable, "-Sc", AGENT, TCX_PASS if trigger else TCX_NEXT)
    assert site.start_gate(15), f"BROKEN: it takes no phones, and its log says:\n{site.gate_log()}"
