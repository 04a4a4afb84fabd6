"""Lost replies go through balancers, and a backend whose phones are not served gets no more of them."""

import sys

import hosts
import pytest
from conftest import eventually
from hosts import site  # noqa: F401
from test_backend_health import Fleet, both

# Conntrack's limit is the whole machine's, so a set stands in for its table. Once that is full, it passes only the
# flows that it has.
TABLE = """nft 'table inet wall { set flows { type inet_service; flags dynamic, timeout; timeout 10s; }
    chain in { type filter hook input priority 0; tcp dport 5222 update @flows { tcp sport }; }; }'"""
FILL_TABLE = "nft insert rule inet wall in tcp dport 5222 tcp sport != @flows drop"

# It lets the health probes in, and of the phones only those of IPv4.
PARTIAL_FIREWALL = """nft 'table ip6 wall { chain in { type filter hook input priority 0
    ip6 saddr != 2001:db8:ffff::1 tcp dport 5222 drop; }; }'"""

HANGS_UP = """
import os, socket
listener = socket.create_server(("::", int(os.environ["HOVER_PORT"])), family=socket.AF_INET6, dualstack_ipv6=True)
for _ in range(100_000):
    listener.accept()[0].close()
"""

# kube-proxy's stock rule, on a node that sees the backends' replies but not the phones' packets inside the tunnel.
KUBE_PROXY = """nft 'table inet node {
    chain raw { type filter hook prerouting priority raw; iifname "n198.51.100" notrack; iifname "n10.0.1" notrack; }
    chain forward { type filter hook forward priority 0; meta l4proto tcp ct state invalid drop; }
}'"""


def relaying(lab):
    return [backend["relays_replies"] for backend in lab.hover("backend", "list")["backends"]]


def test_replies_outlive_their_relay_and_the_gates_process_and_then_go_directly_again(lab, tmp_path):
    fleet = Fleet(lab, tmp_path)
    held = fleet.dial(40)
    assert set(held) == {"backend:0", "backend:1"}
    fleet.lab.sh("router:0", "nft 'table ip cut { chain c { type filter hook prerouting priority -1; "
                             "ip saddr 10.128.0.1 ip daddr 10.0.8.0/24 drop; }; }'")
    assert fleet.dial(0) == held
    eventually(lambda: relaying(fleet.lab) == [True, False])
    assert "through balancers" in fleet.lab.sh("operator", "hover status")
    assert set(fleet.dial(40)) == set(held)

    fleet.lab.do("kill", "gate:0")
    fleet.lab.do("crash", "balancer:0")
    assert fleet.dial(0) == held
    fleet.lab.do("start", "gate:0")
    assert fleet.dial(0) == held

    fleet.lab.sh("router:0", "nft delete table ip cut")
    eventually(lambda: "replies leave directly again" in fleet.log())
    assert fleet.dial(0) == held


def keep_calling(fleet, *versions):
    for version in versions:
        fleet.lab.popen("phone", "bash", "-c", f"""exec 2> /dev/null; for _ in {{1..1200}}; do
            timeout 2 bash -c '(echo; sleep 1) > /dev/tcp/$HOVER_VIP{version}/$HOVER_PORT' & sleep 0.025; done""")


def test_a_host_whose_table_of_connections_is_full_is_left_out_before_any_phone_calls(lab, tmp_path):
    fleet = Fleet(lab, tmp_path)
    fleet.lab.sh("backend:0", TABLE)
    eventually(lambda: "elements" in fleet.lab.sh("backend:0", "nft list set inet wall flows"))
    fleet.lab.sh("backend:0", FILL_TABLE)
    eventually(lambda: fleet.unserved() == both("blocked"))
    fleet.lab.sh("backend:0", "nft delete table inet wall")
    eventually(lambda: fleet.unserved() == {})


def test_a_family_whose_phones_are_dropped_is_left_out_until_it_is_mended(lab, tmp_path):
    fleet = Fleet(lab, tmp_path)
    fleet.lab.sh("backend:0", PARTIAL_FIREWALL)
    keep_calling(fleet, 4, 6)
    eventually(lambda: fleet.unserved() == {"ipv6": "dropping"})
    fleet.lab.sh("backend:0", "nft delete table ip6 wall")
    eventually(lambda: any("." not in caller for caller in fleet.accepted()), 30)


def test_a_server_that_hangs_up_on_everyone_is_left_out(lab, tmp_path):
    fleet = Fleet(lab, tmp_path)
    fleet.signal_server("KILL")
    eventually(lambda: fleet.unserved() == both("no_listener"))
    fleet.lab.popen("backend:0", sys.executable, "-c", HANGS_UP)
    keep_calling(fleet, 4, 6)
    eventually(lambda: fleet.unserved() == both("hanging_up"))
    eventually(lambda: "hangs up" in fleet.lab.sh("operator", "hover status"))
    eventually(lambda: fleet.dial(40) == {"backend:1": 40})


def test_a_server_that_is_mostly_paused_is_left_out(lab, tmp_path):
    fleet = Fleet(lab, tmp_path)
    fleet.lab.popen("backend:0", "bash", "-c", f"""server=$(cat {tmp_path}/backend:0.pid)
        for _ in {{1..40}}; do kill -STOP $server; sleep 0.75; kill -CONT $server; sleep 0.05; done""")
    keep_calling(fleet, 4)
    eventually(lambda: fleet.unserved().get("ipv4") == "slow", 30)


def test_phones_are_served_behind_kube_proxys_stock_rules(site):  # noqa: F811
    site.follow(*hosts.NEW_FLEET)
    eventually(lambda: site.next_hops() == [3, 3])
    site.sh(hosts.ROUTER, KUBE_PROXY)
    phones = hosts.Phones(site)
    phones.ask("talk 20")
    phones.ask("check")
    eventually(lambda: any(backend["relays_replies"] for backend in site.hover("backend list")["backends"]))
    assert any("FAULT  replies: IPv" in site.sh(host, "hover doctor", check=False) for host in hosts.BACKENDS)


@pytest.mark.parametrize("loss", ["share = 0.0625, by_path = true", "share = 1, over_bytes = 1200"],
                         ids=["link", "large"])
def test_no_phone_hangs_when_only_some_replies_are_lost(run_scenario, loss):
    report = run_scenario("""
        duration_s = 14
        fleet = {balancers = 2, backends = 1}
        traffic = {connections = 200, packets_per_s = 400, payload_bytes = [40, 1300], ipv6_share = 0.5}
        event = [{at_s = 1, do = "lose", target = "backend:0", from = ["router"], for_s = 12, %s}]""" % loss)
    assert report["broken"] == 0 and report["exit_code"] == 0, report["output"]
