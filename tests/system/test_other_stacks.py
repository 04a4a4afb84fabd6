"""Phones whose TCP is not Linux's keep their connections through faults: gVisor's has timestamps, and lwIP's has none.
"""

import time

import pytest

from conftest import eventually
from stack_phones import booted, build
from wire import BACKENDS, BALANCERS, chatter, shared_xdp_wire  # noqa: F401

ADDRESSES = {"gvisor": "100.64.0.8", "lwip": "100.64.0.9"}


@pytest.fixture(params=ADDRESSES)
def stack(request):
    return request.param


@pytest.fixture
def dial(wire, stack, tmp_path):
    with booted(wire, build(stack, tmp_path), ADDRESSES[stack]) as dial:
        yield dial


def test_its_connections_outlive_balancers_gates_and_changes(wire, stack, dial):
    wire.activate(0)
    talking, idle = dial(4), dial(4)
    assert ("timestamps" in talking[0].ask("options")[-1]) == (stack == "gvisor")
    with chatter(talking) as carry_on:
        wire.activate(*range(1, BACKENDS))
        for index in range(BALANCERS):
            wire.lab.do("kill", f"balancer:{index}")
            eventually(lambda: wire.balancers[index] not in wire.lab.ecmp())
            idle += dial(2)
            wire.lab.do("start", f"balancer:{index}", "disk=empty")
            eventually(lambda: wire.balancers[index] in wire.lab.ecmp())
            carry_on()
        wire.restart("gate", 0, disk="empty")
        for on in False, True:
            wire.set_stamps(on)
            idle += dial(2)
    wire.lab.do("rehash")

    # The server times out meanwhile, and so its stamps change.
    wire.lab.do("partition", "backend:0", "from=router,balancer:all", "one_way=true", "for_s=1.5")
    for call in talking + idle:
        assert call.ask("y" * 200_000) == (call.backend, "y" * 200_000)


def test_it_is_reset_once_its_backend_has_rebooted(wire, dial):
    wire.activate(0)
    calls = dial(4)
    time.sleep(1)  # A gate writes down what it has opened a little later.
    with wire.losing_resets():
        wire.restart("backend", 0)
        for call in calls:
            call.say("hello")
    assert {call.hear() for call in calls} == {("",)}
