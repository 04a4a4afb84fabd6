"""QUIC connections between unmodified programs: ngtcp2, quic-go and Chromium call ngtcp2 and Caddy."""

import contextlib
import os
import re
import subprocess
import time

import pytest
from scapy.layers.inet import IP, UDP

from conftest import eventually
from datagrams import NODES, Nat, await_served, route_ipv6, watch_servers
from wire import BALANCERS, chatter, shared_wire  # noqa: F401

NGTCP2, CADDY = 443, 444
PREPARE = """
openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=test -keyout key.pem -out cert.pem
openssl pkey -in key.pem -pubout -outform der | openssl dgst -sha256 -binary | base64 > spki
mkdir www
head -c 3000 /dev/zero > www/page
echo '<script type=module>for (;;) await (await fetch("page", {cache: "no-store"})).text()</script>' > www/a.html
"""
CADDY_OPTIONS = "{\n admin off\n auto_https off\n default_sni test\n servers {\n protocols %s\n }\n}\n"


def has_recent_caddy():
    """Debian's is too old to follow a client to another address, or to be a client."""
    said = subprocess.run("caddy version", shell=True, capture_output=True, text=True).stdout
    return [int(part) for part in re.findall(r"\d+", said)[:2]] >= [2, 10]


def start(fleet, node, *command):
    home = str(fleet.lab.dir)
    return fleet.lab.popen(node, "env", "-C", home, f"HOME={home}", "GOMAXPROCS=2", *command, stdout=subprocess.DEVNULL)


def start_caddy(fleet, node, name, protocols, site):
    (fleet.lab.dir / name).write_text(CADDY_OPTIONS % protocols + site)
    return start(fleet, node, "caddy", "run", "--adapter", "caddyfile", "--config", name)


@pytest.fixture(scope="module")
def fleet(wire):
    subprocess.run(["sh", "-ec", PREPARE], cwd=wire.lab.dir, check=True)
    route_ipv6(wire)
    wire.seen = {}
    for port in (NGTCP2, CADDY) if has_recent_caddy() else (NGTCP2,):
        wire.lab.hover("settings", "--add-ports", f"{port}/quic")
        for node in NODES:
            if port == CADDY:  # It binds a wildcard.
                site = f":{port} {{\n tls cert.pem key.pem\n root www\n file_server\n}}\n"
                start_caddy(wire, node, f"caddy-{node}", "h3", site)
            for address in wire.services.values() if port == NGTCP2 else ():
                options = f"-q --max-streams-bidi=1 -d www {address} {port} key.pem cert.pem"
                start(wire, node, "gtlsserver", *options.split())
        await_served(wire, port, "quic")
        wire.seen[port] = watch_servers(wire, port)
    time.sleep(1)  # Until every balancer has polled.
    return wire


def ngtcp2(fleet, port):
    options = f"-q -n 1000000 --timeout=10s 127.0.0.1 {port} https://test/page"
    return [start(fleet, "phone", "gtlsclient", *options.split())]


def quic_go(fleet, port):
    path = fleet.lab.dir / f"proxy-{port}"
    site = (f"http:// {{\n bind unix/{path}.sock\n reverse_proxy https://127.0.0.1:{port} {{\n"
            " transport http {\n versions 3\n tls_insecure_skip_verify\n }\n }\n}\n")
    proxy = start_caddy(fleet, "phone", path.name, "h1", site)
    eventually(path.with_suffix(".sock").exists)
    return [proxy, start(fleet, "phone", "curl", "-s", "--unix-socket", f"{path}.sock", "http://test/page?[1-1000000]")]


def chromium(fleet, port):
    return [start(fleet, "phone", "chromium", "--headless", "--no-sandbox", "--disable-gpu",
                  "--disable-background-networking", f"--user-data-dir=chromium-{port}", "--remote-debugging-port=0",
                  f"--origin-to-force-quic-on=127.0.0.1:{port}",
                  "--ignore-certificate-errors-spki-list=" + (fleet.lab.dir / "spki").read_text().strip(),
                  f"https://127.0.0.1:{port}/a.html")]


class Client:
    """Fetches one page after another on one connection."""

    def __init__(self, fleet, ipv6, program=ngtcp2, server=NGTCP2):
        self.name = f"{program.__name__} over IPv{6 if ipv6 else 4}"
        self.nat = Nat(fleet, server, ipv6)
        self.processes = program(fleet, self.nat.port)


def carry_on(clients, patience_s=10):
    """A server answers a stranger with one packet at most, so 30 are the connection's own."""
    before = [client.nat.replies for client in clients]

    def stalled():
        return [client.name for client, count in zip(clients, before) if client.nat.replies <= count + 30]

    with contextlib.suppress(AssertionError):
        eventually(lambda: not stalled(), patience_s)
    assert not stalled()
    assert all(process.poll() is None for client in clients for process in client.processes)


def homes_of(fleet, server, clients):
    seen = fleet.seen[server]()
    return [[node for node in NODES if seen[node] & client.nat.public_ports] for client in clients]


def test_a_packet_that_no_server_knows_reaches_none(fleet):
    for via in range(BALANCERS):
        for port in range(2000, 2050):
            fleet.send(via, IP(src="100.64.1.1", dst=fleet.services[False]) / UDP(sport=port, dport=NGTCP2)
                       / (b"\x40" + os.urandom(60)))
    carry_on([client := Client(fleet, False)])
    client.nat.close()
    assert not set().union(*fleet.seen[NGTCP2]().values()) & set(range(2000, 2050))


@pytest.mark.slow
@pytest.mark.parametrize("server", [NGTCP2, CADDY], ids=["ngtcp2", "caddy"])
def test_connections_stay_through_rebinding_a_deploy_crashes_and_a_flood(fleet, server):
    if server not in fleet.seen:
        pytest.skip("it takes Caddy 2.10")
    lab = fleet.lab
    programs = [ngtcp2, ngtcp2, ngtcp2, chromium] + [quic_go] * has_recent_caddy()
    clients = [Client(fleet, ipv6, program, server) for ipv6 in (False, True) for program in programs]
    carry_on(clients, 60)
    time.sleep(2)
    for client in clients:
        client.nat.forget_the_past()
    homes = homes_of(fleet, server, clients)
    busiest = max(NODES, key=lambda node: homes.count([node]))
    gate = busiest.replace("backend", "gate")

    def rebind():
        for client in clients:
            client.nat.rebind()
        carry_on(clients)

    with chatter(fleet.mixed_calls(2)):
        lab.do("flood", "kind=syn", "flows=50000", "for_s=10")
        lab.do("drain", busiest)
        lab.do("rehash")
        carry_on(clients)
        lab.do("crash", "balancer:1")
        rebind()
        lab.do("kill", gate)
        lab.do("rehash")
        rebind()
        lab.do("start", gate)
        lab.do("start", "balancer:1")
        eventually(lambda: len(lab.ecmp()) == BALANCERS)
        newcomers = [Client(fleet, ipv6, ngtcp2, server) for ipv6 in (False, True) for _ in range(3)]
        carry_on(newcomers)
        if server == NGTCP2:  # Caddy gets quic-go's packets from a third new port, but goes on answering the second.
            rebind()
    assert [client.name for client in clients if client.nat.long_headers] == [], "they connected again"
    assert all(len(home) == 1 for home in homes)
    assert homes_of(fleet, server, clients) == homes
    assert [busiest] not in homes_of(fleet, server, newcomers)
    for process in [process for client in clients + newcomers for process in client.processes]:
        process.terminate()
    lab.do("undrain", busiest)
