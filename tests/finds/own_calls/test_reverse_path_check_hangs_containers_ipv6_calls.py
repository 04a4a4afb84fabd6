"""C1, N27. A host's firewall checks IPv6 reverse paths, as firewalld does by default. Its container's IPv6 calls to
another pool hang once the host has the address, open ones too. So do new calls to its own pool while the host drains.
The control has no such check."""

import time

from boxes_kit import add_box, await_address
from hosts import IPV6
from routed_kit import TRIGGER, A, B, ask_again, fleet  # noqa: F401

CHECK = """nft 'table inet check { chain early { type filter hook prerouting priority 10;
    meta nfproto ipv6 meta l4proto tcp fib saddr . mark . iif oif missing drop; }; }'"""


def start(fleet, trigger, check=CHECK):  # noqa: F811
    fleet.start(backends=2)
    add_box(fleet, B)
    fleet.sh(B, """ip address add fd00::1/64 dev boxes nodad; sysctl net.ipv6.conf.all.forwarding=1
        nft 'table ip6 boxes { chain out { type nat hook postrouting priority 100; iifname boxes masquerade; }; }'""")
    fleet.sh("box", "ip address add fd00::2/64 dev eth0 nodad; ip route add default via fd00::1")
    fleet.sh(B, check if trigger else "true")
    for host in A, B:
        fleet.echo(host)
    fleet.join(A)


@TRIGGER
def test_a_containers_new_calls_are_answered_while_its_host_drains(fleet, trigger):  # noqa: F811
    start(fleet, trigger)
    fleet.join(B)
    fleet.say(f"backend drain {B}")
    time.sleep(2)
    found = fleet.tally(10, IPV6, host="box", patience_s=4)
    assert set(found) <= {A, B}, f"BROKEN: the calls are {dict(found)}"


@TRIGGER
def test_a_containers_open_calls_outlive_a_split(fleet, trigger):  # noqa: F811
    start(fleet, trigger)
    fleet.say(f"backend add {B} --pool canary")
    await_address(fleet, B, False)
    calls = fleet.dial(10, IPV6, host="box")
    assert ask_again(calls) == {A: 10}
    fleet.say("service split default default=100 canary=0")
    await_address(fleet, B, True)
    found = ask_again(calls)
    assert found == {A: 10}, f"BROKEN: the open calls are {dict(found)}"


def test_they_are_answered_if_the_check_leaves_out_the_mark(fleet):  # noqa: F811
    start(fleet, True, CHECK.replace(" . mark", ""))
    found = fleet.tally(10, IPV6, host="box", patience_s=3)
    assert found == {A: 10}, f"BROKEN: the calls are {dict(found)}"
