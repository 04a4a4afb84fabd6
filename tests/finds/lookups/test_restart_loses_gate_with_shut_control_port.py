"""B3, B5, B18, C7. A backend's firewall shuts its control port, and running balancers go on by its data port. Trigger:
a balancer is restarted, or is cut off from that backend. It polls the gate through a peer and finds it well, but its
lookups go only to the shut port, so the backend's phones without stamps hang on it."""

import time

import pytest

from balancer_kit import TRIGGER, balancer_metric, fates, own_fleet  # noqa: F401
from conftest import eventually


def restart(fleet, index=0):
    fleet.lab.do("stop", f"balancer:{index}", "for_s=2")
    eventually(lambda: len(fleet.lab.ecmp()) == 2)
    eventually(lambda: len(fleet.lab.ecmp()) == 3)


def cut(fleet):
    fleet.lab.do("partition", "balancer:0", "from=backend:0", "for_s=120")
    eventually(lambda: balancer_metric(fleet, 0, "detoured_backends") == 1)


@pytest.mark.parametrize("fault", [restart, cut])
@TRIGGER
def test_every_balancer_serves_a_gate_that_its_peers_serve(fleet, trigger, fault):
    calls = fleet.calls(200, timestamps=False)
    fleet.lab.exec("backend:0", "nft", "table ip wall { chain in { type filter hook input priority 0; "
                                       "udp dport 6081 drop; }; }")
    time.sleep(11)  # For its first seconds a gate tells every balancer of its data port.
    if trigger:
        fault(fleet)
    fleet.lab.do("rehash")
    seen = fates(calls, 20)
    silent, detoured = (balancer_metric(fleet, 0, f"{kind}_backends") for kind in ("silent", "detoured"))
    assert seen == {"answered": 200}, (f"BROKEN: calls are {seen}. ECMP holds {fleet.lab.ecmp()}, and the first has "
                                       f"{silent} silent backends and {detoured} detoured")


def test_a_gate_with_a_shut_control_port_is_still_served_after_every_balancer_restarts(fleet):
    calls = fleet.calls(100, timestamps=False)
    fleet.lab.exec("backend:0", "nft", "table ip wall { chain in { type filter hook input priority 0; "
                                       "udp dport 6081 drop; }; }")
    time.sleep(11)  # As above.
    for index in range(3):
        restart(fleet, index)
    seen = fates(calls, 20)
    troubled = [balancer_metric(fleet, index, f"{kind}_backends")
                for index in range(3) for kind in ("silent", "detoured")]
    assert (seen, sum(troubled)) == ({"answered": 100}, 0)
