"""L5. For 10 s nothing reaches a balancer, while what it sends still arrives. It withdraws, and the router hears that
but cannot acknowledge it. The template `windhover_tracking_router` never gives up a session, so the next announcement
waited behind TCP's backoff, for up to as long again as the cut. In the control the cut spares BGP."""

import errno
import socket
import time

import pytest

import hosts
from conftest import eventually
from hosts import BALANCERS, NEW_FLEET, ROUTER
from known import known_issue
from networks_kit import BALANCER, TRIGGER, await_backends

site = hosts.site

# Neighbours are still found, so that their timers add nothing.
CUT = """nft 'table netdev cut { chain out { type filter hook egress device "%s" priority 0; policy drop;
    ether type arp accept; meta l4proto ipv6-icmp accept; %s }; }'"""
# One that is lost before the withdrawal holds that back too, and the cut is then like one of both ways.
NO_KEEPALIVE = "hold time 240; keepalive time 80"


def signs_segments():
    tcp_md5sig = 14
    with socket.socket() as probe, pytest.raises(OSError) as refusal:
        probe.setsockopt(socket.IPPROTO_TCP, tcp_md5sig, 0)
    return refusal.value.errno != errno.ENOPROTOOPT


def cut_and_heal(site, trigger, cut_s=10, option=""):
    site.follow(*NEW_FLEET[:-1])
    for host in [ROUTER, *BALANCERS] * bool(option):
        site.sh(host, f"sed -i 's/local as [0-9]*;/& {option};/' /etc/bird/bird.conf; systemctl restart bird")
    await_backends(site)
    eventually(lambda: site.next_hops() == [3, 3])
    site.sh(ROUTER, CUT % (BALANCER, "" if trigger else "tcp sport 179 accept; tcp dport 179 accept;"))
    time.sleep(cut_s)
    assert site.next_hops() == [2, 2]
    site.sh(ROUTER, "nft delete table netdev cut")
    healed_at = time.monotonic()
    eventually(lambda: site.next_hops() == [3, 3], 60)
    late_s = time.monotonic() - healed_at
    assert late_s < 2, f"BROKEN: the routes returned {late_s:.1f} s after the path"


@pytest.mark.alone
@TRIGGER
def test_routes_return_soon_after_a_cut(site, trigger):
    cut_and_heal(site, trigger)


@pytest.mark.alone
def test_they_do_after_a_cut_that_ends_just_after_a_retransmission(site):
    cut_and_heal(site, True, 18, NO_KEEPALIVE)


@known_issue("Paths", at="BROKEN")
def test_they_do_if_the_session_has_a_password(site):
    if not signs_segments():
        pytest.skip("this kernel has no TCP MD5 signatures")
    cut_and_heal(site, True, 18, NO_KEEPALIVE + '; password "secret"')
