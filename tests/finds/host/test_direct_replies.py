"""Replies take the host's own routes, and are stamped where they leave. Every connection here is spliced, so a segment
that got round the gate would have the wrong numbers, and the clients' firewall would count it as invalid."""

import select
import shlex
import socket
import struct
import sys
import time

import pytest

from conftest import eventually
from gate_kit import fates
from hosts import BACKENDS, IPV4, IPV6, PHONES, ROUTER, ipv6_of
from site_kit import site  # noqa: F401
from tcx_kit import AGENT, SIDES, TCX_PASS

HOST, GATEWAY = BACKENDS[0], "10.1.0.254"
FIREWALL = "nft 'table inet host { chain in { type filter hook input priority 0; ct state established accept; }; }'"
WATCH = """nft 'table inet watch { chain in { type filter hook input priority 0;
    tcp sport 5222 ct state invalid counter; }; }'"""
NEW_LINK = f"""ip link add eth1 up group 7 type veth peer side netns $(cat /mnt/{ROUTER}/process)
    ethtool -K eth1 tx off; ip address add 10.9.0.1/24 dev eth1; ip address add fd09::1/64 dev eth1 nodad
    ssh {ROUTER} 'ip link set side up; ip address add 10.9.0.2/24 dev side; ip address add fd09::2/64 dev side nodad'"""
CLIENTS = f"{PHONES}/32", f"{ipv6_of(PHONES)}/128"
# Each moves the replies to a device that the gate has never seen.
MOVES = {
    "route": f"ip route add {CLIENTS[0]} via 10.9.0.2; ip route add {CLIENTS[1]} via fd09::2",
    "multipath": f"""ip route add {CLIENTS[0]} nexthop via {GATEWAY} nexthop via 10.9.0.2 weight 255
        ip route add {CLIENTS[1]} nexthop via {ipv6_of(GATEWAY)} nexthop via fd09::2 weight 255""",
    "rule": """ip route add default via 10.9.0.2 table 7; ip route add default via fd09::2 table 7
        ip rule add from 192.0.2.0/24 table 7 priority 7000
        ip -6 rule add from 2001:db8::/120 table 7 priority 7000""",
}


@pytest.fixture
def calls(site):  # noqa: F811
    site.sh(HOST, FIREWALL)
    site.sh(PHONES, WATCH)
    site.start()
    site.start_gate(HOST)
    site.operate(f"backend add {HOST} --wait")
    assert way_out(site) == "eth0"
    yield site.calls(PHONES, [IPV4, IPV6] * 4)
    assert "packets 0 " in site.sh(PHONES, "nft list table inet watch")


def way_out(site):  # noqa: F811
    return site.sh(HOST, f"ip route get {PHONES} from {IPV4}").split(" dev ")[1].split()[0]


def sent_by(site, device):  # noqa: F811
    return int(site.sh(HOST, f"ip -s link show {device} | tail -1").split()[1])


@pytest.mark.parametrize("move", MOVES)
def test_replies_follow_a_new_device_while_the_process_is_dead(site, calls, move):  # noqa: F811
    site.sh(HOST, "kill -9 $(cat /run/gate.pid)")
    eventually(lambda: way_out(site) == "hover0")
    site.sh(HOST, "tc filter delete dev eth0 egress")
    assert fates(calls) == {"works": 8}
    site.sh(HOST, f"{NEW_LINK}\n{MOVES[move]}")
    before = sent_by(site, "eth1")
    assert fates(calls) == {"works": 8} and sent_by(site, "eth1") >= before + 4


@pytest.mark.parametrize("move", MOVES)
def test_none_leaves_by_a_new_device_until_a_paused_process_has_guarded_it(site, calls, move):  # noqa: F811
    site.sh(HOST, f"kill -STOP $(cat /run/gate.pid); {NEW_LINK}\n{MOVES[move]}")
    for call in calls:
        call.say("again")
    time.sleep(0.5)
    assert len(select.select([call.connection for call in calls], [], [], 0)[0]) < 8
    site.sh(HOST, "kill -CONT $(cat /run/gate.pid)")
    assert fates(calls, "anew") == {"works": 8} and sent_by(site, "eth1") >= 4


def test_a_program_that_goes_first_on_the_uplink_hides_no_reply(site, calls):  # noqa: F811
    first = AGENT.replace("int(side), 0)", "int(side), 8)")  # BPF_F_BEFORE
    site.sh(HOST, f"{sys.executable} -Sc {shlex.quote(first)} eth0 {SIDES['egress']} {TCX_PASS}")
    assert fates(calls) == {"works": 8}


def test_replies_follow_a_rule_for_a_firewalls_mark(site, calls):  # noqa: F811
    site.sh(HOST, f"""{NEW_LINK}; ip route add default via 10.9.0.2 table 7; ip route add default via fd09::2 table 7
        for family in -4 -6; do ip $family rule add fwmark 7 table 7 priority 7000; done
        nft 'table inet marks {{ chain out {{ type route hook output priority 0; tcp sport 5222 mark set 7; }}; }}'""")
    time.sleep(1)
    before = sent_by(site, "eth1")
    assert fates(calls) == {"works": 8} and sent_by(site, "eth1") >= before + 8


def test_new_clients_are_answered_by_a_rule_for_the_services_port(site, calls):  # noqa: F811
    site.sh(HOST, f"""ip route add default via {GATEWAY} table 7; ip route add default via {ipv6_of(GATEWAY)} table 7
        for family in -4 -6; do ip $family rule add ipproto tcp sport 5222 table 7 priority 7000; done
        ip route add unreachable {CLIENTS[0]}; ip route add unreachable {CLIENTS[1]}""")
    assert fates(calls + site.calls(PHONES, [IPV4, IPV6] * 2)) == {"works": 12}


def test_clients_are_served_by_a_route_that_encapsulates(site, calls):  # noqa: F811
    """`encap ip` stands for MPLS and the like. A program's route lookup refuses them all."""
    site.sh(HOST, f"ip route add {CLIENTS[0]} encap ip id 5 dst {GATEWAY} via {GATEWAY}")
    time.sleep(0.5)
    calls += site.calls(PHONES, [IPV4] * 4)
    site.sh(HOST, "kill -9 $(cat /run/gate.pid); sleep 0.5")
    assert fates(calls) == {"works": 12}


@pytest.mark.slow
def test_a_socket_that_has_backed_off_goes_on(site, calls):  # noqa: F811
    """It has forgotten its route by then, and must not be taken for one that has yet to learn `hover0`'s MTU."""
    with site.phones_hear_nothing():
        calls[0].say("again")
        eventually(lambda: "backoff:5" in site.sh(HOST, "ss -Htni"), 30)
    assert fates(calls, "anew", patience_s=20) == {"works": 8}


def test_a_reply_that_is_never_repeated_draws_no_probe(site, calls):  # noqa: F811
    site.sh(ROUTER, f"nft 'table ip probes {{ chain in {{ type filter hook prerouting priority 0; "
                    f"ip saddr {IPV4} ip daddr {IPV4} counter; }}; }}'")
    for call in site.calls(PHONES, [IPV4] * 20) + calls:
        assert call.works()
    time.sleep(0.5)
    repeats = int(site.sh(HOST, "nstat -asz TcpRetransSegs").split()[2])  # A slow machine may cause some.
    assert repeats != 0 or "packets 0 " in site.sh(ROUTER, "nft list table ip probes")


def test_a_connection_gets_the_settings_of_the_hosts_route(site):  # noqa: F811
    site.sh(HOST, f"ip route change default via {GATEWAY} initcwnd 60 rto_min 900ms")
    site.start()
    _, server = site.both_ends(IPV4)
    words = struct.unpack_from("8x19I", server.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 104))
    assert words[0] >= 900_000 and words[18] == 60
