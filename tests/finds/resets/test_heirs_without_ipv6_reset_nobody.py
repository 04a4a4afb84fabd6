"""N5: heirs whose own pool has no IPv6 service reset none of a dead backend's IPv6 clients.

The default service has only an IPv4 address, and B and C serve it. A serves a second service in both families, and B
and C are its heirs. Every host has IPv6 routes. A dies, and is removed. Its IPv4 clients are reset, and its IPv6
clients are not, even when they speak. In the control, the default service has an IPv6 address too.
"""

import collections
import select
import socket
import time

from routed_kit import IPV4, IPV6, ROUTER, SECOND4, SECOND6, TRIGGER, A, B, C, eventually, fleet  # noqa: F401


@TRIGGER
def test_heirs_reset_clients_of_both_families(fleet, trigger):  # noqa: F811
    fleet.start(addresses=f"--ipv4 {IPV4}" if trigger else f"--ipv4 {IPV4} --ipv6 {IPV6}")
    for host in A, B, C:
        fleet.echo(host)
    fleet.join(B, C)
    fleet.say(f"backend add {A} --pool media")
    fleet.say(f"service add media --ipv4 {SECOND4} --ipv6 {SECOND6} --ports 5222 --pool media")
    for address in SECOND4, SECOND6:
        fleet.await_service([A], address)
    calls = fleet.dial(10, SECOND4) | fleet.dial(10, SECOND6)
    assert set(calls.values()) == {A}
    eventually(lambda: fleet.metrics(A)["hover_gate_heirs"] == 2)
    time.sleep(3)

    fleet.sh(ROUTER, f"ip link set {A} nomaster")
    fleet.stop(A, "gate", "KILL")
    for phone in list(calls)[::2]:
        phone.send(b"?\n")
    fleet.say(f"backend remove --force {A}")
    deadline = time.monotonic() + 30
    while len(reset := select.select(list(calls), [], [], 0)[0]) < len(calls) and time.monotonic() < deadline:
        time.sleep(0.2)
    print({name: value for name, value in fleet.metrics(B).items() if value and ("drops" in name or "inherit" in name)},
          fleet.sh(B, "sysctl net.ipv6.conf.hover0.forwarding"))
    assert collections.Counter(phone.family for phone in reset) == {socket.AF_INET: 10, socket.AF_INET6: 10}
