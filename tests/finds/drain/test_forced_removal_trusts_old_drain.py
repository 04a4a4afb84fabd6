"""B7, D1. A backend is cut off from the controllers, and later from all but one balancer, as that is from all but it.
`hover backend remove --force` then exits 1. Trigger: the backend was draining when the controllers last heard it, and
has been undrained since. Its old refusal now passes for a confirmation, and it goes on taking new connections."""

import time

from conftest import eventually
from record_kit import TRIGGER, ask, small_fleet  # noqa: F401


@TRIGGER
def test_a_drain_that_was_called_off_confirms_no_forced_removal(small_fleet, trigger):  # noqa: F811
    wire = small_fleet
    wire.activate(*([1, 2] if trigger else [0, 1, 2]))
    time.sleep(1)  # Every controller has polled it since.
    wire.lab.do("partition", "backend:0", "from=control:0-2", "for_s=90")
    wire.activate(0, 1, 2)
    eventually(lambda: wire.gate_metric(0, "accepting"))
    for node in "backend:0", "balancer:0":
        wire.lab.do("partition", node, "from=control:0-2,balancer:1-2,backend:1-3", "for_s=90")
    removal = wire.lab.exec("operator", "hover", "backend", "remove", "--force", "10.128.0.1", check=False)
    if removal.returncode != 0:
        assert "may still take new connections" in removal.stderr
        return
    time.sleep(5)
    taken = sum(ask(phone, "hello").startswith("backend:0") for phone in wire.dial(wire.mixed_phones(15)))
    assert taken == 0, f"BROKEN: it took {taken} of 60 phones that dialled 5 s after {removal.stdout!r}"
