"""A backend's host is a phone of a service whose address its gate has given it."""

import socket
import time

import pytest

from conftest import eventually
from gate_kit import fates
from hosts import BACKENDS, BOOT, IPV4, IPV6, PHONES, ipv6_of
from site_kit import PORT, STRICT_FIREWALL, site  # noqa: F401
from wire import Call

CHAT, MEDIA, _ = BACKENDS
BOTH = [IPV4, IPV6] * 5
CLEAR_MARKS = "nft 'table inet marks { chain in { type filter hook prerouting priority 0; mark set 0; }; }'"
# With 1, as Docker may set it, the firewall meets a container's packets before the gate has marked them.
BRIDGE_FILTERS = "sysctl net.bridge.bridge-nf-call-iptables={0} net.bridge.bridge-nf-call-ip6tables={0}; "
SHARE = f"service add media --ipv4 {IPV4} --ipv6 {IPV6} --ports 8443 --pool media"


@pytest.fixture
def fleet(site):  # noqa: F811
    """The media host has a server on chat's port too, which no call should reach."""
    site.start()
    site.start_gate(CHAT)
    site.operate(f"backend add {CHAT} --wait")
    return site


def start_media(fleet):
    fleet.start_gate(MEDIA, ports=[8443, PORT])
    fleet.operate(f"backend add {MEDIA} --pool media")


def await_address(fleet, has):
    eventually(lambda: (IPV6 in fleet.sh(MEDIA, "ip -6 route show table 6080", check=False)) == has)
    time.sleep(1)


def reached(calls):
    return {call.backend for call in calls}


@pytest.mark.parametrize("firewall", ["true", STRICT_FIREWALL], ids=["bare", "firewall"])
def test_calls_reach_the_right_pool_and_outlive_every_change(fleet, firewall):
    fleet.sh(MEDIA, firewall)
    calls = fleet.calls(MEDIA, BOTH)
    fleet.start_gate(MEDIA, ports=[8443, PORT])
    await_address(fleet, 1)
    calls += fleet.calls(MEDIA, BOTH)
    fleet.operate(f"backend add {MEDIA} --pool media")
    await_address(fleet, 0)
    calls += fleet.calls(MEDIA, BOTH)
    for change in "service split default default=100 media=0", SHARE, "service split default default=100":
        fleet.operate(change)
        await_address(fleet, 1)
        calls += fleet.calls(MEDIA, BOTH)
    fleet.sh(MEDIA, f"kill -9 $(cat /run/gate.pid); sleep 0.5; rm -r /mnt/gate-{MEDIA}")
    calls += fleet.calls(MEDIA, BOTH)
    fleet.launch(MEDIA, "gate")
    for _ in range(20):
        calls += fleet.calls(MEDIA, BOTH[:2])
        time.sleep(0.1)
    assert reached(calls) == {CHAT}

    eventually(lambda: "is up" in fleet.sh(MEDIA, "cat /run/windhover-gate.log"))
    at_home = fleet.calls(MEDIA, BOTH, 8443)
    fleet.operate("service split default media=100")
    eventually(lambda: reached(fleet.calls(MEDIA, BOTH)) == {MEDIA})
    assert reached(at_home) == {MEDIA}
    assert fates(calls + at_home) == {"works": len(calls + at_home)}


def add_container(fleet):
    fleet.run("unshare", "--mount", "--net", "sh", "-ec", BOOT, "-", "box")
    fleet.sh(MEDIA, """ip link add boxes up type bridge; ip address add 172.17.0.1/24 dev boxes
        ip link add box up master boxes type veth peer eth0 netns $(cat /mnt/box/process)
        sysctl net.ipv4.conf.all.forwarding=1
        nft 'table ip boxes { chain out { type nat hook postrouting priority 100; iifname boxes masquerade; }; }'""")
    fleet.sh("box", "ip link set eth0 up; ip address add 172.17.0.2/24 dev eth0; ip route add default via 172.17.0.1")
    start_media(fleet)
    await_address(fleet, 0)
    calls = fleet.calls("box", [IPV4] * 5)
    assert reached(calls) == {CHAT}
    fleet.operate(SHARE)
    await_address(fleet, 1)
    return calls


def give_container_ipv6(fleet):
    fleet.sh(MEDIA, """ip address add fd00::1/64 dev boxes nodad; sysctl net.ipv6.conf.all.forwarding=1
        nft 'table ip6 boxes { chain out { type nat hook postrouting priority 100; iifname boxes masquerade; }; }'""")
    fleet.sh("box", "ip address add fd00::2/64 dev eth0 nodad; ip route add default via fd00::1")


def reached_by_container(fleet, address):
    [caller] = fleet.sockets("box", [socket.AF_INET6 if ":" in address else socket.AF_INET])
    caller.settimeout(2.5)
    try:
        caller.connect((address, PORT))
    except TimeoutError:
        return None
    return Call(caller).backend


def test_a_containers_call_meets_no_server_of_the_wrong_pool(fleet):
    add_container(fleet)
    assert reached(fleet.calls("box", [IPV4], 8443)) == {MEDIA}
    try:
        found = reached(fleet.calls("box", [IPV4]))
    except TimeoutError:
        found = set()
    assert found <= {CHAT}


def test_a_containers_calls_outlive_its_hosts_getting_the_address(fleet):
    found = fates(add_container(fleet))
    assert found == {"works": 5}, f"BROKEN: {found}"


def test_a_containers_calls_reach_the_right_pool_and_outlive_every_change(fleet):
    """In both families, behind a firewall that forwards only what it tracks."""
    add_container(fleet)
    give_container_ipv6(fleet)
    fleet.sh(MEDIA, """nft 'table inet boxes { chain through { type filter hook forward priority 0; policy drop;
            iifname boxes ct state new,established accept; oifname boxes ct state established accept; }; }'""")
    time.sleep(1)
    far, at_home = fleet.calls("box", BOTH), fleet.calls("box", BOTH, 8443)
    fleet.operate("service split default default=100 media=0")
    time.sleep(1)
    far += fleet.calls("box", BOTH)
    fleet.sh(MEDIA, "kill -9 $(cat /run/gate.pid); sleep 0.5")
    far += fleet.calls("box", BOTH)
    fleet.launch(MEDIA, "gate")
    eventually(lambda: "is up" in fleet.sh(MEDIA, "cat /run/windhover-gate.log"))
    fleet.operate("service split default media=100 --force")
    eventually(lambda: reached(fleet.calls("box", BOTH)) == {MEDIA})
    at_home += fleet.calls("box", BOTH)
    fleet.operate("service split default default=100 --force")
    eventually(lambda: reached(fleet.calls("box", BOTH)) == {CHAT})
    assert (reached(far), reached(at_home)) == ({CHAT}, {MEDIA})
    assert fates(far + at_home) == {"works": 50}
    for family in "-4", "-6":
        assert fleet.sh(MEDIA, f"ip {family} rule show priority 0").count("\n") == 1


def test_a_routed_containers_calls_outlive_the_gates_process(fleet):
    fleet.run("unshare", "--mount", "--net", "sh", "-ec", BOOT, "-", "box")
    fleet.sh(MEDIA, """ip link add box up type veth peer eth0 netns $(cat /mnt/box/process)
        ip address add 172.17.0.1/24 dev box; sysctl net.ipv4.conf.all.forwarding=1
        nft 'table ip boxes { chain out { type nat hook postrouting priority 100; iifname box masquerade; }; }'""")
    fleet.sh("box", "ip link set eth0 up; ip address add 172.17.0.2/24 dev eth0; ip route add default via 172.17.0.1")
    calls = fleet.calls("box", [IPV4] * 5)
    for _ in range(2):
        fleet.launch(MEDIA, "gate")
        eventually(lambda: "is up" in fleet.sh(MEDIA, "cat /run/windhover-gate.log", check=False), 60)
        await_address(fleet, 1)
        fleet.sh(MEDIA, "kill -9 $(cat /run/gate.pid); sleep 0.5; rm /run/windhover-gate.log")
        calls += fleet.calls("box", [IPV4] * 5)
    assert (reached(calls), fates(calls)) == ({CHAT}, {"works": 15})


def test_a_host_with_containers_keeps_its_choice_of_an_ipv6_source(fleet):
    add_container(fleet)
    fleet.sh(MEDIA, "sysctl net.ipv6.conf.all.forwarding=1")
    time.sleep(0.5)
    fleet.sh(MEDIA, f"""ip address add 2001:db8:77::1/128 dev lo
        ip address change {ipv6_of(MEDIA)}/64 dev eth0 preferred_lft 0""")
    eventually(lambda: "src 2001:db8:77::1" in fleet.sh(MEDIA, f"ip route get {ipv6_of(PHONES)}"))


def test_a_firewall_that_clears_marks_sends_no_containers_call_to_a_pool_without_a_share(fleet):
    add_container(fleet)
    give_container_ipv6(fleet)
    fleet.operate("service split default default=100 media=0")
    fleet.sh(MEDIA, BRIDGE_FILTERS.format(0) + CLEAR_MARKS)
    time.sleep(1)
    assert {reached_by_container(fleet, address) for address in (IPV4, IPV6)} == {CHAT}


@pytest.mark.parametrize("in_bridge", [1, 0])
def test_a_containers_call_passes_a_firewall_that_clears_marks(fleet, in_bridge):
    add_container(fleet)
    fleet.sh(MEDIA, BRIDGE_FILTERS.format(in_bridge) + CLEAR_MARKS)
    assert reached_by_container(fleet, IPV4) == CHAT, "BROKEN: the call hung"


@pytest.mark.parametrize("uplinks", ["forever", "0"],
                         ids=["preferred", "deprecated"])
def test_a_containers_ipv6_call_is_masqueraded_by_a_host_with_an_address_on_lo(fleet, uplinks):
    add_container(fleet)
    give_container_ipv6(fleet)
    fleet.sh(MEDIA, f"""ip address add {ipv6_of("10.1.0.77")}/128 dev lo; sysctl net.ipv6.conf.eth0.proxy_ndp=1
        ip neighbour add proxy {ipv6_of("10.1.0.77")} dev eth0
        ip address change {ipv6_of(MEDIA)}/64 dev eth0 preferred_lft {uplinks}""")
    time.sleep(1.5)
    assert reached_by_container(fleet, IPV6) == CHAT, "BROKEN: the call hung"
