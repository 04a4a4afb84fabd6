"""I2, A15: docs/deploy.md says to announce one prefix for all services. That makes a routing loop, and fails `doctor`.

BIRD runs on the balancer and the router, set up as in the manual. A balancer's host has a route only for each address
that a service has, so it sends the rest of the prefix back to the router until the hop limit runs out. No block
applies. `doctor` looks only for the default service's /32. In the control, BIRD announces that /32.
"""

import json
import socket
import time

from routed_kit import IPV4, PHONES, ROOT, ROUTER, TRIGGER, A, eventually, fleet  # noqa: F401

BALANCER = "10.0.1.1"
BLACKHOLE = "ip route add blackhole 192.0.2.0/24 metric 1000"  # The manual's step for a prefix.


def announce(fleet, prefix):  # noqa: F811
    fleet.start(backends=1, addresses=f"--ipv4 {IPV4}")
    fleet.echo(A)
    fleet.join(A)
    fleet.write("/mnt/balancer.conf", f"""router id {BALANCER};
        include "{ROOT}/packaging/bird.conf";
        protocol static {{ ipv4; route {prefix} via WINDHOVER bfd; }}
        protocol bgp from windhover_tracking_router {{ local as 65001; neighbor {ROUTER} as 65000; }}""")
    fleet.write("/mnt/router.conf", f"""router id {ROUTER}; protocol device {{}} ipv4 table live4;
        protocol bfd {{ interface "*" {{ interval 200 ms; multiplier 5; }}; }}
        protocol static {{ ipv4 {{ table live4; }}; route {BALANCER}/32 via {BALANCER} bfd; }}
        protocol kernel {{ ipv4 {{ export where dest != RTD_UNREACHABLE; }}; }}
        protocol bgp {{ local as 65000; neighbor {BALANCER} as 65001; connect delay time 1;
          ipv4 {{ import where net ~ [ {prefix} ]; export none; gateway recursive; igp table live4; }}; }}""")
    fleet.sh(ROUTER, """ip route del 192.0.2.0/24; ip route add blackhole 192.0.2.0/24 metric 1000
        mkdir /run/bird; bird -c /mnt/router.conf""")
    fleet.sh(BALANCER, "mkdir /run/bird; bird -c /mnt/balancer.conf")
    fleet.await_service([A])


@TRIGGER
def test_a_packet_for_an_unused_address_crosses_the_balancers_link_once_at_most(fleet, trigger):  # noqa: F811
    def doctor():
        return fleet.sh(BALANCER, "hover doctor", check=False)

    announce(fleet, "192.0.2.0/24" if trigger else f"{IPV4}/32")
    eventually(lambda: (BLACKHOLE in doctor()) == trigger)
    if trigger:
        fleet.sh(BALANCER, BLACKHOLE)
    assert "blackhole" not in doctor()
    fleet.await_service([A])
    fleet.say(f"block add {PHONES} --for-s 600")
    fleet.sh(ROUTER, "nft 'table ip t { counter sent {}; chain out { type filter hook forward priority 0; "
                     "ip daddr 192.0.2.77 counter name sent; }; }'")
    time.sleep(1)
    for phone in fleet.sockets(PHONES, 20):
        with phone:
            phone.setsockopt(socket.IPPROTO_IP, socket.IP_TTL, 255)
            phone.setblocking(False)
            phone.connect_ex(("192.0.2.77", 80))
    time.sleep(1)
    assert json.loads(fleet.sh(ROUTER, "nft -j list counter ip t sent"))["nftables"][1]["counter"]["packets"] <= 20


@TRIGGER
def test_doctor_finds_no_fault_in_the_announcement(fleet, trigger):  # noqa: F811
    announce(fleet, "192.0.2.0/24" if trigger else f"{IPV4}/32")
    time.sleep(2)
    [verdict] = [line for line in fleet.sh(BALANCER, "hover doctor", check=False).splitlines() if "BIRD" in line]
    assert verdict.startswith("ok"), verdict
