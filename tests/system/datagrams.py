"""What the tests of UDP and QUIC share."""

import contextlib
import json
import selectors
import socket
import sys
import threading
from pathlib import Path

from conftest import eventually
from wire import BACKENDS

NODES = [f"backend:{index}" for index in range(BACKENDS)]


def route_ipv6(wire):
    """A server that binds a wildcard needs a route, and the lab's backends have none. The gate turns replies aside."""
    for node in NODES:
        wire.lab.sh(node, "ip address replace fd00::1/128 dev lo && ip -6 route replace default via fe80::1 dev eth0 "
                          "&& ip neighbour replace fe80::1 lladdr 02:00:00:00:00:01 dev eth0")


def await_served(wire, number, protocol, backends=BACKENDS):
    def serving():
        listeners = wire.lab.hover("service", "list")["services"][0]["listeners"]
        return [one["serving"] for one in listeners if (one["port"], one.get("protocol")) == (number, protocol)]

    eventually(lambda: serving() == [backends])


def serve_echoes(wire, port, addresses):
    """Adds a plain UDP port, with udp_server.py on every backend. Returns the servers."""
    wire.lab.hover("settings", "--add-ports", f"{port}/udp")
    route_ipv6(wire)
    script = Path(__file__).parent / "udp_server.py"
    servers = [wire.lab.popen(node, sys.executable, "-S", script, str(port), *addresses) for node in NODES]
    assert [server.stdout.readline() for server in servers] == ["ready\n"] * BACKENDS
    await_served(wire, port, "udp")
    return servers


def dial(wire, port, count, ipv6=False):
    """They are connected, so each hears only what comes from the service's address and port."""
    clients = wire.sockets("phone", count, socket.AF_INET6 if ipv6 else socket.AF_INET, socket.SOCK_DGRAM)
    for client in clients:
        client.settimeout(0.3)
        client.connect((wire.services[ipv6], port))
    return clients


def ask(client, data=b"hello"):
    """Repeats it as a real client would, and returns the backend that answered and what it said."""
    for _ in range(30):
        client.send(data)
        with contextlib.suppress(TimeoutError):
            backend, answer = client.recv(65535).split(b" ", 1)
            return backend.decode(), answer
    raise AssertionError(f"{client.getsockname()} has no answer")


class Nat:
    """Stands between one client on the phones' host and the service, and gives each of its sockets a public port."""

    def __init__(self, wire, port, ipv6):
        [self.inside] = wire.sockets("phone", 1, socket.AF_INET, socket.SOCK_DGRAM)
        self.inside.bind(("127.0.0.1", 0))
        self.port = self.inside.getsockname()[1]
        self.spares = dial(wire, port, 24, ipv6)
        self.outsides = {}  # By the client's socket.
        self.public_ports = set()
        self.replies = 0
        self.answered_port = None
        self.long_headers = 0  # From a QUIC client, which sends them only as it connects.
        self.over = False
        self.thread = threading.Thread(target=self.carry)
        self.thread.start()
        wire.to_close.callback(self.close)

    def rebind(self):
        """The former ports still pass replies, uncounted. A client that only waits for one would never send again."""
        self.outsides = {}

    def forget_the_past(self):
        """A browser makes several connections as it starts."""
        self.public_ports, self.long_headers = {self.answered_port}, 0

    def carry(self):
        clients = {}
        with selectors.DefaultSelector() as selector:
            for one in self.inside, *self.spares:
                selector.register(one, selectors.EVENT_READ)
            while not self.over:
                for key, _ in selector.select(0.05):
                    with contextlib.suppress(OSError):
                        self.pass_on(key.fileobj, clients)

    def pass_on(self, ready, clients):
        data, sender = ready.recvfrom(65535)
        outsides = self.outsides
        if ready is self.inside:
            if sender not in outsides:
                outsides[sender] = self.spares.pop()
                clients[outsides[sender]] = sender
                self.public_ports.add(outsides[sender].getsockname()[1])
            self.long_headers += data[0] >> 7
            outsides[sender].send(data)
        else:
            self.replies += ready in outsides.values()
            self.answered_port = ready.getsockname()[1]
            self.inside.sendto(data, clients[ready])

    def close(self):
        self.over = True
        self.thread.join()


def watch_servers(wire, port):
    """Puts a stateful firewall on each backend. Returns a function that gives the clients' ports that each saw."""
    for node in NODES:
        wire.lab.exec(node, "nft", f"""table inet seen{port} {{
            set ports {{ type inet_service; flags dynamic; }};
            chain in {{ type filter hook input priority 0;
                        udp dport {port} ct state new,established add @ports {{ udp sport }} accept;
                        udp dport {port} drop; }}; }}""")

    def seen_by(node):
        listing = json.loads(wire.lab.exec(node, "nft", "-j", f"list set inet seen{port} ports").stdout)
        return set(listing["nftables"][1]["set"].get("elem", []))

    return lambda: {node: seen_by(node) for node in NODES}
