"""C1, C10. A backend is a transparent proxy: it marks its upstream's replies, and a rule delivers what is marked
to the host itself. The host also has a bridge for containers, so the gate turns on `src_valid_mark`. Linux then checks
each marked packet's source by that rule too, finds it local, and drops the packet. The control has no bridge."""

import time

from hosts import BACKENDS
from routed_kit import TRIGGER, ask_again, fleet  # noqa: F401

PROXY, UPSTREAM = BACKENDS[:2]


@TRIGGER
def test_a_gate_leaves_marked_connections_alone(fleet, trigger):  # noqa: F811
    fleet.start(backends=2, gates=[UPSTREAM])
    fleet.echo(UPSTREAM, 9000)
    fleet.sh(PROXY, """sysctl net.ipv4.conf.all.forwarding=1
        ip rule add fwmark 1 lookup 100; ip route add local default dev lo table 100
        nft 'table ip proxy { chain divert { type filter hook prerouting priority mangle;
            tcp sport 9000 meta mark set 1; }; }'""")
    if trigger:
        fleet.sh(PROXY, "ip link add docker0 up type bridge; ip address add 172.17.0.1/16 dev docker0")
    calls = fleet.dial(10, UPSTREAM, 9000, host=PROXY, patience_s=3)
    assert set(calls.values()) == {UPSTREAM}
    fleet.echo(PROXY)
    fleet.launch(PROXY, "gate")
    fleet.join(PROXY)
    time.sleep(1)
    seen = ask_again(calls)
    assert seen == {UPSTREAM: 10}, f"BROKEN: the proxy's connections to its upstream are {dict(seen)}"
