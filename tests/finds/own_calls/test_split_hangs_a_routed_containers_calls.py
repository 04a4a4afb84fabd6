"""C1. A container has an address that the network routes, and keeps calling the service while its host's pool gains and
loses the port. Some calls reach their own host through the fleet, connect, and are then never answered. In the control
the container is on a third backend, whose pool gets nothing."""

import collections
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from boxes_kit import add_box
from hosts import IPV4, ROUTER
from routed_kit import PORT, TRIGGER, A, B, C, ask_again, fleet  # noqa: F401


@TRIGGER
def test_a_containers_calls_outlive_splits(fleet, trigger):  # noqa: F811
    host = B if trigger else C
    fleet.start(backends=3)
    add_box(fleet, host)
    fleet.sh(host, "nft delete table ip boxes")
    fleet.sh(ROUTER, f"ip route add 172.17.0.0/24 via {host}")
    for backend in A, B, C:
        fleet.echo(backend)
    fleet.join(A)
    fleet.say(f"backend add {B} --pool canary; hover backend add {C} --pool idle")
    fleet.say("service split default default=100 canary=0 idle=0")
    time.sleep(2)
    calls, over = [], threading.Event()

    def call_often():
        for call in fleet.sockets("box", 800):
            if over.wait(0.01):
                return
            call.settimeout(5)
            if call.connect_ex((IPV4, PORT)) == 0:
                call.send(b"?")
                calls.append(call)

    with ThreadPoolExecutor(1) as pool:
        caller = pool.submit(call_often)
        for share in [50, 0] * 5:
            time.sleep(0.5)
            fleet.say(f"service split default default={100 - share} canary={share} idle=0")
        time.sleep(0.5)
        over.set()
        caller.result()
    found = ask_again(calls)
    broken = collections.Counter({fate: count for fate, count in found.items() if fate not in (A, B)})
    assert not broken, f"BROKEN: of {len(calls)} connected calls, {dict(broken)}"
