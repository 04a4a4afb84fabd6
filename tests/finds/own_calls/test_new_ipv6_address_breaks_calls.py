"""N25, N27. A split at 0% gives a host a service's IPv6 address. For a moment Linux's own routes for it are in force.

By the one in the main table, a container's packet leaves by another device. Masquerading then forgets the call, and the
host resets it. By the one in the local table, the host's new calls have the service's address as their source, and
reach the server of a pool that has 0%. In the controls the services have IPv4 addresses."""

import collections
import socket
import time
from concurrent.futures import ThreadPoolExecutor

from boxes_kit import add_box, await_address
from routed_kit import PORT, TRIGGER, A, B, ask, fleet  # noqa: F401


def services(fleet, ipv6):  # noqa: F811
    """Yields the addresses of 15, each with the command that gives it to the canary."""
    for host in A, B:
        fleet.echo(host)
    fleet.join(A)
    fleet.say(f"backend add {B} --pool canary")
    await_address(fleet, B, False)
    for number in range(20, 35):
        address = f"2001:db8::{number}" if ipv6 else f"192.0.2.{number}"
        fleet.say(f"service add s{number} --ipv{6 if ipv6 else 4} {address} --ports {PORT} --pool default")
        fleet.await_service([A], address)
        yield address, f"service split s{number} default=100 canary=0"


def during(fleet, command, work):  # noqa: F811
    def give():
        time.sleep(0.05)
        fleet.say(command)
        time.sleep(0.4)

    with ThreadPoolExecutor(1) as pool:
        given = pool.submit(give)
        while not given.done():
            work()
        given.result()


@TRIGGER
def test_a_containers_open_calls_outlive_a_split(fleet, trigger):  # noqa: F811
    fleet.start(backends=2)
    add_box(fleet, B)
    fleet.sh(B, """ip address add fd00::1/64 dev boxes nodad; sysctl net.ipv6.conf.all.forwarding=1
        nft 'table ip6 boxes { chain out { type nat hook postrouting priority 100; iifname boxes masquerade; }; }'""")
    fleet.sh("box", "ip address add fd00::2/64 dev eth0 nodad; ip route add default via fd00::1")
    found = collections.Counter()
    for address, split in services(fleet, trigger):
        calls, broken = fleet.dial(10, address, host="box"), set()
        for call in calls:
            call.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)

        def talk():
            for step in [lambda call: call.send(b"?\n")] * 3 + [lambda call: call.recv(9999)]:
                for call in calls.keys() - broken:
                    try:
                        step(call)
                    except OSError:
                        broken.add(call)

        during(fleet, split, talk)
        found.update("reset" if call in broken else "works" for call in calls)
    assert found == {"works": 150}, f"BROKEN: the open calls are {dict(found)}"


@TRIGGER
def test_a_hosts_new_calls_avoid_a_pool_with_no_share(fleet, trigger):  # noqa: F811
    fleet.start(backends=2)
    found = collections.Counter()
    for address, split in services(fleet, trigger):
        def call():
            for caller in fleet.sockets(B, 50, socket.AF_INET6 if trigger else socket.AF_INET):
                with caller:
                    caller.settimeout(5)
                    found[ask(caller, lambda: caller.connect((address, PORT)))] += 1

        during(fleet, split, call)
    assert set(found) == {A}, f"BROKEN: calls to the pool of {A} are {dict(found)}"
