"""Plain UDP, beside TCP on the same fleet."""

import subprocess
import time

import pytest
from scapy.layers.inet import ICMP, IP, UDP
from scapy.layers.inet6 import ICMPv6PacketTooBig, IPv6

from conftest import eventually
from datagrams import NODES, ask, await_served, dial, serve_echoes, watch_servers
from wire import BACKENDS, BALANCERS, FAMILIES, chatter, shared_wire  # noqa: F401

BOUND, WILDCARD = 5300, 5301
PORTS = pytest.mark.parametrize("port", [BOUND, WILDCARD], ids=["bound", "wildcard"])


@pytest.fixture(scope="module")
def fleet(wire):
    serve_echoes(wire, BOUND, wire.services.values())
    serve_echoes(wire, WILDCARD, ["0.0.0.0", "::"])
    for port in BOUND, WILDCARD:
        for ipv6 in False, True:
            eventually(lambda: len({ask(client)[0] for client in dial(wire, port, 20, ipv6)}) == BACKENDS)
    return wire


def claimed(fleet):
    time.sleep(1)  # Two rounds of polls.


@FAMILIES
@PORTS
def test_replies_come_from_the_services_address(fleet, port, ipv6):
    assert {ask(client, b"ping")[1] for client in dial(fleet, port, 10, ipv6)} == {b"ping"}


@FAMILIES
@PORTS
@pytest.mark.parametrize("size", [1400, 1440, 4000])
def test_long_datagrams_pass_both_ways(fleet, port, ipv6, size):
    [client] = dial(fleet, port, 1, ipv6)
    backend = ask(client)[0]
    data = bytes(range(250)) * 16
    assert ask(client, data[:size]) == (backend, data[:size])


@FAMILIES
def test_replies_that_are_sent_as_one_all_arrive(fleet, ipv6):
    [client] = dial(fleet, BOUND, 1, ipv6)
    backend, data = ask(client, b"burst" + bytes(1200))
    assert [client.recv(65535) for _ in range(4)] == [backend.encode() + b" " + data] * 4


@FAMILIES
def test_too_big_reaches_the_backend_that_sent_the_reply(fleet, ipv6):
    [client] = dial(fleet, BOUND, 1, ipv6)
    backend = ask(client)[0]
    (address, port), service = client.getsockname()[:2], fleet.services[ipv6]
    reply = (IPv6 if ipv6 else IP)(src=service, dst=address) / UDP(sport=BOUND, dport=port) / bytes(1300)
    error = (IPv6(src="2001:db8:7::1", dst=service) / ICMPv6PacketTooBig(mtu=1280) if ipv6 else
             IP(src="192.0.2.1", dst=service) / ICMP(type=3, code=4, nexthopmtu=1280)) / bytes(reply)[:64]
    counter = "Icmp6InPktTooBigs" if ipv6 else "IcmpInDestUnreachs"
    before = {node: fleet.counter(node, counter) for node in NODES}
    for via in range(BALANCERS):
        fleet.send(via, error)
    eventually(lambda: fleet.counter(backend, counter) == before[backend] + BALANCERS)
    assert [node for node in NODES if fleet.counter(node, counter) != before[node]] == [backend]


def test_one_number_can_be_a_port_of_both_protocols(fleet):
    serve_echoes(fleet, fleet.port, fleet.services.values())
    assert f'"{fleet.port}/udp"' in fleet.lab.exec("operator", "hover", "settings", "--json").stdout
    assert ask(dial(fleet, fleet.port, 1)[0])[1] == b"hello"
    assert fleet.calls(1)[0].works()


def test_a_backend_whose_server_is_not_there_gets_no_flows(fleet):
    servers = serve_echoes(fleet, 5302, ["0.0.0.0", "::"])
    fleet.lab.sh("backend:0", "kill $(ss -Hlunp sport = 5302 | grep -om1 'pid=[0-9]*' | cut -c5-)")
    servers[0].wait()
    await_served(fleet, 5302, "udp", BACKENDS - 1)
    assert "5302/udp" in fleet.lab.exec("operator", "hover", "status", check=False).stdout
    claimed(fleet)
    assert {ask(client)[0] for client in dial(fleet, 5302, 40)} == {"backend:1", "backend:2"}


@pytest.mark.slow
def test_flows_stay_through_a_drain_rehashes_a_crash_and_a_gates_restart(fleet):
    lab = fleet.lab
    watch_servers(fleet, WILDCARD)
    clients = dial(fleet, WILDCARD, 40) + dial(fleet, WILDCARD, 40, ipv6=True)
    homes = [ask(client)[0] for client in clients]

    def stay():
        assert [ask(client)[0] for client in clients] == homes

    with chatter(fleet.mixed_calls(2)):
        lab.do("drain", "backend:0")
        stay()
        lab.do("rehash")
        stay()
        assert "backend:0" not in {ask(client)[0] for client in dial(fleet, BOUND, 30)}
        [draining] = [one for one in lab.hover("status")["backends"] if one["state"] == "draining"]
        assert draining["connections"] >= homes.count("backend:0")
        lab.do("crash", "balancer:1")
        lab.do("kill", "gate:0")
        stay()
        lab.do("start", "gate:0")
        lab.do("start", "balancer:1")
        eventually(lambda: len(lab.ecmp()) == BALANCERS)
        lab.do("rehash")
        stay()
    lab.do("undrain", "backend:0")


def test_a_dns_server_answers(fleet):
    fleet.lab.hover("settings", "--add-ports", "53/udp")
    for index, node in enumerate(NODES):
        fleet.lab.popen(node, "dnsmasq", "-d", "-C", "/dev/null", "-R", "-h", f"--address=/a.test/192.0.2.{index}")
    await_served(fleet, 53, "udp")
    claimed(fleet)
    for service in fleet.services.values():
        answers = fleet.lab.exec("phone", "dig", "+short", f"@{service}", *["a.test"] * 50).stdout.split()
        assert (len(answers), set(answers)) == (50, {f"192.0.2.{index}" for index in range(BACKENDS)})


@pytest.mark.slow
def test_a_turn_server_relays_through_a_drain_and_rehashes(fleet):
    """Each pair of clients talks by way of a peer beside its server, which only their own allocation can reach."""
    lab = fleet.lab
    lab.hover("settings", "--add-ports", "3478/udp")
    for node in NODES:
        listening = [f"--listening-ip={service}" for service in fleet.services.values()]
        lab.popen(node, "turnutils_peer", "-L", "127.0.0.1", stdout=subprocess.DEVNULL)
        lab.popen(node, "turnserver", "-n", *listening, "--relay-ip=127.0.0.1", "--allow-loopback-peers", "--no-tcp",
                  *"--no-tls --no-dtls --no-cli -a -u u:p -r test -m 1 -l stdout".split(),
                  f"--pidfile={lab.dir}/turn-{node}", f"--db={lab.dir}/turn-{node}.db", stdout=subprocess.DEVNULL)
    await_served(fleet, 3478, "udp")
    claimed(fleet)
    calls = [lab.popen("phone", "turnutils_uclient", *"-u u -w p -c -X -e 127.0.0.1 -m 6 -n 60 -z 100".split(), service)
             for service in fleet.services.values()]
    time.sleep(3)
    lab.do("drain", "backend:1")
    lab.do("rehash")
    for call in calls:
        assert "Total lost packets 0 " in call.communicate(timeout=60)[0]
    lab.do("undrain", "backend:1")
