"""C1, D4. A container has an address that the network routes, as under Calico, and keeps calling the service while its
host is drained and undrained. Some calls connect, and are then never answered. In the control the container is on the
backend that is left alone."""

import collections
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from boxes_kit import add_box
from hosts import IPV4, ROUTER
from routed_kit import PORT, TRIGGER, A, B, ask, ask_again, fleet  # noqa: F401


@TRIGGER
def test_a_containers_calls_outlive_undrains(fleet, trigger):  # noqa: F811
    host = B if trigger else A
    fleet.start(backends=2)
    add_box(fleet, host)
    fleet.sh(host, "nft delete table ip boxes")
    fleet.sh(ROUTER, f"ip route add 172.17.0.0/24 via {host}")
    for backend in A, B:
        fleet.echo(backend)
    fleet.join(A, B)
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
        for change in ["drain", "undrain"] * 5:
            time.sleep(0.5)
            fleet.say(f"backend {change} {B}")
        time.sleep(0.5)
        over.set()
        caller.result()
    found = ask_again(calls)
    broken = collections.Counter({fate: count for fate, count in found.items() if fate not in (A, B)})
    assert not broken, f"BROKEN: of {len(calls)} connected calls, {dict(broken)}"
