"""A gate starts while a CPU limiter stops and resumes it many times a second. Each stop makes the kernel's verifier
give up, and after five the gate used to exit. In the control it is left alone."""

from conftest import eventually
from gate_kit import TRIGGER, fleet  # noqa: F401


@TRIGGER
def test_a_gate_that_is_stopped_again_and_again_as_it_starts_comes_up(fleet, trigger):  # noqa: F811
    site = fleet()
    site.lab.do("kill", "gate:0")
    limiter = "for _ in $(seq 100); do kill -STOP $!; kill -CONT $!; sleep 0.02; done" if trigger else "true"
    site.sh(f"{site.gate_command()} > /dev/null 2>&1 & {limiter}", check=False)
    eventually(lambda: site.gate_metric(0, "accepting") == 1, 60)
