"""B7, D1, L10. A backend and a balancer that fleet.toml does not list are cut off from all other nodes, but not from
the router. `hover backend drain` then exits 1. Trigger: the controllers have been restarted since the cut. It now
succeeds, and the backend goes on taking new connections."""

import time

from conftest import eventually
from record_kit import TRIGGER, ask, small_fleet  # noqa: F401


@TRIGGER
def test_a_drain_does_not_succeed_beside_an_unlisted_balancer(small_fleet, trigger):  # noqa: F811
    wire = small_fleet
    wire.activate(0, 1, 2)

    def restart_controllers():
        wire.lab.do("stop", "control:0-2")
        wire.lab.do("start", "control:0-2")
        eventually(lambda: wire.lab.exec("operator", "hover", "status", check=False).returncode == 0, 60)

    listed = ", ".join(f'"{address}"' for address in wire.balancers[1:])
    wire.lab.sh("operator", f"sed -i 's/^balancers = .*/balancers = [{listed}]/' {wire.lab.dir}/fleet/fleet.toml")
    restart_controllers()
    eventually(lambda: sum(one["up"] for one in wire.lab.hover("status")["balancers"]) == 3)
    time.sleep(3)
    for node in "backend:0", "balancer:0":
        wire.lab.do("partition", node, "from=control:0-2,balancer:1-2,backend:1-3", "for_s=90")
    if trigger:
        restart_controllers()
    time.sleep(5)
    drain = wire.lab.exec("operator", "hover", "backend", "drain", "10.128.0.1", check=False)
    if drain.returncode != 0:
        assert "may still take new connections" in drain.stderr
        return
    time.sleep(5)
    taken = sum(ask(phone, "hello").startswith("backend:0") for phone in wire.dial(wire.mixed_phones(15)))
    assert taken == 0, f"BROKEN: it took {taken} of 60 phones that dialled 5 s after {drain.stdout + drain.stderr!r}"
