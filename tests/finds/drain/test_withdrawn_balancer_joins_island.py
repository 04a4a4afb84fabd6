"""B7, D1. A backend and one balancer are cut off from all other nodes, but not from the router. `hover backend drain`
then exits 1. Trigger: the link to the controllers fails last, so they last heard that the balancer had withdrawn. It
returns to service, the drain succeeds, and the backend goes on taking new connections."""

import time

from conftest import eventually
from record_kit import TRIGGER, ask, small_fleet  # noqa: F401


@TRIGGER
def test_a_drain_does_not_succeed_beside_a_balancer_that_had_withdrawn(small_fleet, trigger):  # noqa: F811
    wire = small_fleet
    wire.activate(0, 1, 2)

    def cut_off(others):
        for node in "backend:0", "balancer:0":
            wire.lab.do("partition", node, f"from={others}", "for_s=120")

    def has_withdrawn():
        for phone in wire.phones(8, False, True):  # So that the others have traffic.
            with phone:
                phone.setblocking(False)
                phone.connect_ex(wire.service_for(phone))
        time.sleep(0.3)
        return wire.balancers[0] not in wire.lab.ecmp()

    if trigger:
        cut_off("balancer:1-2,backend:1-3")
        eventually(has_withdrawn, 30)
        time.sleep(0.5)
    cut_off("control:0-2,balancer:1-2,backend:1-3")
    time.sleep(6)
    drain = wire.lab.exec("operator", "hover", "backend", "drain", "10.128.0.1", check=False)
    if drain.returncode != 0:
        assert "may still take new connections" in drain.stderr
        return
    time.sleep(5)
    taken = sum(ask(phone, "hello").startswith("backend:0") for phone in wire.dial(wire.mixed_phones(15)))
    assert taken == 0, f"BROKEN: it took {taken} of 60 phones that dialled 5 s after {drain.stdout + drain.stderr!r}"
