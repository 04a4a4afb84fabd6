"""The balancer is upgraded before the controllers, and takes a change ahead of the long list of blocks that it missed.
The controllers then lose every disk. Those of 0.6.0 can fetch no set that lacks its blocks, and so take no changes."""

import signal

from conftest import eventually
from control_kit import balancers_hold_the_newest
from known import known_issue
from operator_kit import Plane, within
from releases import last_program


@known_issue("Lost stores")
def test_controllers_of_0_6_0_recover_from_an_upgraded_balancer(tmp_path):
    with Plane(tmp_path) as plane:
        plane.start_balancers()
        plane.program = last_program(tmp_path, "0.6.0")
        plane.bootstrap()
        first, last = plane.backends(2)
        eventually(lambda: balancers_hold_the_newest(plane))
        plane.signal(signal.SIGSTOP, "balancer0")
        for part in range(8):
            prefixes = [f"2001:db8:{part}:{number:x}::1/128" for number in range(50_000)]
            plane.insist("/v1/changes", {"op": "block", "prefixes": prefixes, "for_s": 600}, timeout=20)
        counter = plane.change("add", [first])["version"]["counter"]
        plane.signal(signal.SIGCONT, "balancer0")
        any(plane.counter_of_balancer() == counter for _ in range(5000))
        plane.lose_disks(0, 1, 2)
        plane.start(0, 1, 2)
        assert within(8, lambda: plane.ask(0, "/v1/changes", {"op": "add", "backends": [last]})[0] == 200)
