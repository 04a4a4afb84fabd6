"""C1, H4, L11. An agent attaches a program by tcx to every device of a backend, and so to the gate's own. It lets every
packet pass, so the gate's filter there never runs. In the control it leaves the verdict to whatever comes next."""

import pytest

from conftest import eventually
from gate_kit import TRIGGER, fates, fleet  # noqa: F401
from tcx_kit import attach_tcx

UPLOAD = "size " + "y" * 400_000


@TRIGGER
@pytest.mark.parametrize("server", ["listening", "closing"])  # A port with no listener gets no probes.
def test_replies_outlive_a_tcx_program_on_the_gates_device(fleet, server, trigger):  # noqa: F811
    site = fleet()
    calls = site.mixed_calls(3)
    if server == "closing":
        calls[0].ask("unlisten")
    attach_tcx(site, "hover0", "egress", trigger)
    seen = fates(calls)
    assert seen == {"works": len(calls)}, f"BROKEN: with a program that passes everything, connections met {seen}"


@TRIGGER
def test_probes_outlive_a_tcx_program_on_the_gates_device(fleet, trigger):  # noqa: F811
    site = fleet()
    site.lab.do("kill", "gate:0")
    attach_tcx(site, "hover0", "ingress", trigger)
    assert site.start_gate(), f"BROKEN: it takes no phones, and its log says:\n{site.gate_log()}"


@TRIGGER
def test_uploads_outlive_a_tcx_program_on_the_merger(fleet, trigger):  # noqa: F811
    site = fleet()
    calls = site.mixed_calls(2)
    assert fates(calls, UPLOAD, str(len(UPLOAD) + 1)) == {"works": len(calls)}
    eventually(lambda: site.sh("tc filter show dev hover-merged ingress", check=False))
    attach_tcx(site, "hover-merged", "ingress", trigger)
    seen = fates(calls, UPLOAD, str(len(UPLOAD) + 1))
    assert seen == {"works": len(calls)}, f"BROKEN: with a program that passes everything, uploads met {seen}"
