"""B6, C1, and "Calls from a backend" in docs/services.md. A container's masqueraded call takes a port of its host's
without a socket. If the host picks that port for a call of its own, Linux translates the host's call to another port.
The gate looked for the reply's socket before that was undone, found none, and had the reply forwarded. So the call hung
whenever it went to the fleet from a host that has the address. In the control the container uses other ports."""

import collections
import select
import time

import pytest

from boxes_kit import add_box, await_address
from gate_kit import comes_true
from hosts import IPV4, IPV6
from routed_kit import SECOND4, TRIGGER, A, B, ask_again, fleet  # noqa: F401

CALLS = 20
PORTS = "sysctl net.ipv4.ip_local_port_range='{} {}'"


def call_from_container(fleet, trigger, address=IPV4):  # noqa: F811
    """The few ports stand for a busy container: an entry lasts two minutes after its call has closed."""
    for host, first in (A, 40_000), ("box", 40_000 if trigger else 50_000):
        fleet.sh(host, PORTS.format(first, first + 199))
    calls = fleet.dial(150, address, host="box")
    assert collections.Counter(calls.values()) == {B: 150}
    return calls


@pytest.fixture
def pair(fleet):  # noqa: F811
    fleet.start(backends=2)
    add_box(fleet, A)
    fleet.sh(A, """ip address add fd00::1/64 dev boxes nodad; sysctl net.ipv6.conf.all.forwarding=1
        nft 'table ip6 boxes { chain out { type nat hook postrouting priority 100; iifname boxes masquerade; }; }'""")
    fleet.sh("box", "ip address add fd00::2/64 dev eth0 nodad; ip route add default via fd00::1")
    for host in A, B:
        fleet.echo(host)
    return fleet


@TRIGGER
def test_a_draining_host_calls_the_service_beside_its_container(pair, trigger):
    pair.join(A, B)
    pair.say(f"backend drain {A}")
    time.sleep(1)
    for address in IPV4, IPV6:
        containers = call_from_container(pair, trigger, address)
        calls = pair.dial(CALLS, address, host=A, patience_s=4)
        found = collections.Counter(calls.values())
        assert found == {B: CALLS}, f"BROKEN: the host's new calls: {found}"
        assert ask_again(containers | calls) == {B: 150 + CALLS}
    pair.sh(A, f"""nft 'table ip alias {{ chain own {{ type nat hook output priority -100;
        ip daddr 10.96.0.10 dnat to {IPV4}; }}; }}'""")
    found = pair.tally(CALLS, "10.96.0.10" if trigger else IPV4, host=A, patience_s=4)
    assert found == {B: CALLS}, f"BROKEN: the calls that a rule turns to the service: {found}"


def call_without_the_address(pair, trigger):
    pair.join(B)
    pair.say(f"backend add {A} --pool media")
    pair.say(f"service add media --ipv4 {SECOND4} --ports 5222 --pool media")
    await_address(pair, A, False)
    call_from_container(pair, trigger)
    calls = pair.dial(CALLS, IPV4, host=A, patience_s=4)
    assert ask_again(calls) == {B: CALLS}
    return calls


@TRIGGER
def test_a_hosts_open_calls_outlive_its_getting_the_address(pair, trigger):
    calls = call_without_the_address(pair, trigger)
    pair.say("service split default default=100 media=0")
    await_address(pair, A, True)
    found = ask_again(calls)
    assert found == {B: CALLS}, f"BROKEN: the host's open calls: {found}"


@TRIGGER
def test_such_calls_hear_a_server_that_speaks_first(pair, trigger):
    calls = call_without_the_address(pair, trigger)
    pair.sh(B, "kill -STOP $(cat /run/server.pid)")
    for call in calls:
        call.sendall(b"?\n")
    time.sleep(1)
    pair.say("service split default default=100 media=0 --force")
    await_address(pair, A, True)
    pair.sh(B, "kill -CONT $(cat /run/server.pid)")
    assert comes_true(lambda: len(select.select(calls, [], [], 0)[0]) == CALLS, 4), "BROKEN: some calls hear nothing"
