"""A small fleet whose packets a test can write and read. Only sockets made inside the lab ever send anything."""

import contextlib
import ipaddress
import json
import select
import socket
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from scapy.layers.inet import IP, TCP
from scapy.layers.inet6 import IPv6

from conftest import Lab, eventually, hover_lab
from puppet import PATIENCE_S, Puppet

BALANCERS = 3
BACKENDS = 3
DATA_PORT = 6080
ETH_P_ALL = 3
SO_RCVBUFFORCE = 33
PHONES = {True: "phone", False: "phone-no-timestamps"}
KINDS = [(ipv6, timestamps) for ipv6 in (False, True) for timestamps in (False, True)]

FAMILIES = pytest.mark.parametrize("ipv6", [False, True], ids=["ipv4", "ipv6"])
TIMESTAMPS = pytest.mark.parametrize("timestamps", [True, False], ids=["timestamps", "no-timestamps"])

# Runs in a node. A socket stays in the namespace that it was made in, whichever process holds it.
MAKE_SOCKETS = """
import socket, sys
count, *kind = map(int, sys.argv[2:])
with socket.socket(socket.AF_UNIX) as test:
    test.connect(sys.argv[1])
    made = [socket.socket(*kind) for _ in range(count)]
    socket.send_fds(test, [b"."], [each.fileno() for each in made])
"""


class Call:
    """A connection on the kernel's own TCP."""

    def __init__(self, connection):
        self.connection = connection
        self.lines = connection.makefile("r")
        self.backend = self.ask()[0]

    def ask(self, line="hello"):
        self.say(line)
        return self.hear()

    def say(self, line):
        self.connection.sendall(line.encode() + b"\n")

    def hear(self):
        return tuple(self.lines.readline().strip().split(" ", 1))

    def works(self):
        return self.ask("again") == (self.backend, "again")

    def is_reset(self):
        """Whether the next thing that it hears is a RST."""
        try:
            self.connection.recv(1)
        except ConnectionResetError:
            return True
        return False

    def close(self):
        self.lines.close()
        self.connection.close()


@contextlib.contextmanager
def chatter(calls):
    """Keeps the calls talking, and fails if one breaks. Yields a function that waits until each has spoken again."""
    rounds, over = [], threading.Event()

    def talk():
        while not over.wait(0.01):
            assert all(call.works() for call in calls)
            rounds.append(None)

    def carry_on():
        before = len(rounds)
        eventually(lambda: talker.done() or len(rounds) >= before + 2)
        assert not talker.done(), talker.exception()

    with ThreadPoolExecutor(1) as pool:
        talker = pool.submit(talk)
        try:
            yield carry_on
            carry_on()
        finally:
            over.set()
        talker.result()


def packets_in(tap, seconds=0):
    """Yields the raw packets that a tap has seen, or sees within that time."""
    deadline = time.monotonic() + seconds
    while select.select([tap], [], [], max(0, deadline - time.monotonic()))[0]:
        yield tap.recv(65535)


def decoded(data):
    return (IPv6 if data[0] >> 4 == 6 else IP)(data)


def port_of(connection):
    return connection.getsockname()[1]


class Wire:
    PUPPET_PORT = 1000  # Below those that the phones' kernel uses.

    def __init__(self, lab):
        self.lab = lab
        ipv4, ipv6, port = lab.sh("phone", "echo $HOVER_VIP4 $HOVER_VIP6 $HOVER_PORT").split()
        self.services = {False: ipv4, True: ipv6}
        self.port = int(port)
        self.balancers = [lab.address(f"balancer:{index}") for index in range(BALANCERS)]
        self.puppets = 0
        self.to_close = contextlib.ExitStack()
        self.active = set(range(BACKENDS))
        # The phones' kernel would answer a puppet's packets with RSTs.
        lab.exec("phone", "nft", "add table inet puppets; add chain inet puppets in { type filter hook input "
                 f"priority 0; }}; add rule inet puppets in tcp dport {self.PUPPET_PORT} drop")
        [self.uplink] = self.sockets("router:0", 1, socket.AF_INET, socket.SOCK_DGRAM)
        self.uplink.bind((lab.address("router:0"), 0))
        [self.tap] = self.sockets("phone", 1, socket.AF_PACKET, socket.SOCK_DGRAM, socket.htons(ETH_P_ALL))

    def sockets(self, node, count, *kind):
        path = self.lab.dir / "fds"
        with socket.create_server(str(path), family=socket.AF_UNIX) as listener:
            self.lab.exec(node, sys.executable, "-Sc", MAKE_SOCKETS, path, count, *map(int, kind))
            with listener.accept()[0] as node_end:
                path.unlink()
                return [self.to_close.enter_context(socket.socket(fileno=fd))
                        for fd in socket.recv_fds(node_end, 1, count)[1]]

    def phones(self, count, ipv6=False, timestamps=True):
        """TCP sockets that have yet to dial."""
        made = self.sockets(PHONES[timestamps], count, socket.AF_INET6 if ipv6 else socket.AF_INET, socket.SOCK_STREAM)
        for phone in made:
            phone.settimeout(PATIENCE_S)
        return made

    def mixed_phones(self, each):
        return [phone for kind in KINDS for phone in self.phones(each, *kind)]

    def service_for(self, phone):
        return self.services[phone.family == socket.AF_INET6], self.port

    def dial(self, phones):
        for phone in phones:
            phone.connect(self.service_for(phone))
        return phones

    def calls(self, count, ipv6=False, timestamps=True):
        return [Call(phone) for phone in self.dial(self.phones(count, ipv6, timestamps))]

    def mixed_calls(self, each):
        return [Call(phone) for phone in self.dial(self.mixed_phones(each))]

    @contextlib.contextmanager
    def losing(self, sent=None, received=None):
        """The phones' link loses the packets that these nft expressions match."""
        # TCP would know of a plain drop on the way out, so those packets go astray instead.
        chains = [f"chain {hook} {{ type filter hook {hook} device wan0 priority 0; {match} {action}; }};"
                  for hook, match, action in (("egress", sent, "fwd to lo"), ("ingress", received, "drop")) if match]
        for node in PHONES.values():
            self.lab.exec(node, "nft", f"table netdev loss {{ {' '.join(chains)} }}")
        try:
            yield
        finally:
            for node in PHONES.values():
                self.lab.exec(node, "nft", "delete table netdev loss")

    def losing_resets(self):
        """So a dead backend's heirs tell no phone meanwhile, and each can still speak."""
        return self.losing(received="tcp flags & rst != 0")

    def new_tap(self, node):
        """Sees every packet that the node sends or receives from now on."""
        [tap] = self.sockets(node, 1, socket.AF_PACKET, socket.SOCK_DGRAM, socket.htons(ETH_P_ALL))
        tap.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 256 << 20)
        return tap

    def puppet(self, ipv6=False, timestamps=True):
        """Each has an address of its own, because a backend remembers a path's MTU by address."""
        self.puppets += 1
        first = ipaddress.ip_address("2001:db8:1::100.64.1.0" if ipv6 else "100.64.1.0")
        list(packets_in(self.tap))
        return Puppet(self, str(first + self.puppets), self.services[ipv6], timestamps)

    def send(self, via, packet):
        """Hands a packet to the balancer numbered `via`, as the router would."""
        self.uplink.sendto(bytes(packet), (self.balancers[via], DATA_PORT))

    def arrivals(self, address, seconds):
        for packet in map(decoded, packets_in(self.tap, seconds)):
            if packet.dst == address and TCP in packet:
                yield packet

    def activate(self, *backends):
        """Drains every other backend, and returns once new connections go to these."""
        for action, indexes in (("undrain", set(backends) - self.active), ("drain", self.active - set(backends))):
            for index in indexes:
                self.lab.do(action, f"backend:{index}")
        self.active = set(backends)
        for via in range(BALANCERS):
            unseen = {f"backend:{index}" for index in backends}
            eventually(lambda: unseen.discard(self.puppet().connect(via)) or not unseen)

    def on_backends(self, script, check=True):
        """Returns all their lines."""
        return [line for index in range(BACKENDS)
                for line in self.lab.sh(f"backend:{index}", script, check=check).splitlines()]

    @contextlib.contextmanager
    def setting(self, name, value):
        """A sysctl has this value on every backend."""
        before = self.lab.sh("backend:0", f"sysctl -n {name}")
        self.on_backends(f"sysctl {name}={value}")
        try:
            yield
        finally:
            self.on_backends(f"sysctl {name}={before}")

    def accepted(self, phones):
        """For each phone, the backends whose kernels hold a connection of its."""
        held = [self.lab.sh(f"backend:{index}", "ss -Htn state established sport = $HOVER_PORT")
                for index in range(BACKENDS)]
        peers = [{line.split()[3].replace("::ffff:", "") for line in text.splitlines()} for text in held]
        return [[f"backend:{index}" for index in range(BACKENDS) if "[%s]:%d" % phone.getsockname()[:2] in peers[index]]
                for phone in phones]

    def counter(self, node, name):
        """One of the kernel's, as `nstat` names them."""
        return json.loads(self.lab.sh(node, f"nstat -aszj {name}"))["kernel"][name]

    def gate_metric(self, index, name):
        """None while the gate is down."""
        text = self.lab.sh(f"backend:{index}", "curl -s http://$HOVER_ADDRESS:6083/metrics", check=False)
        return next((float(line.split()[1]) for line in text.splitlines() if line.startswith(f"hover_gate_{name} ")),
                    None)

    def gate_folder(self, index):
        """Only the lab's own processes see it."""
        return self.lab.sh(f"backend:{index}", f"find {self.lab.dir}/disks -maxdepth 2 -name gate:{index}")

    @contextlib.contextmanager
    def down(self, kind, index, disk="kept"):
        """Kills a `gate` or a whole `backend`, and afterwards waits until it serves again."""
        self.lab.do("kill", f"{kind}:{index}")
        try:
            yield
        finally:
            self.lab.do("start", f"{kind}:{index}", f"disk={disk}")
            eventually(lambda: self.gate_metric(index, "accepting") == (index in self.active))

    def restart(self, kind, index, disk="kept"):
        with self.down(kind, index, disk):
            pass

    def set_stamps(self, on):
        """Returns once every gate acts on it."""
        self.lab.hover("stamps", "on" if on else "off")
        eventually(lambda: {self.puppet().is_stamped() for _ in range(12)} == {on})


@contextlib.contextmanager
def wired_lab(folder, *flags):
    server = f"{sys.executable} {Path(__file__).with_name('line_server.py')}"
    hover_lab("up", "--dir", folder, "--balancers", BALANCERS, "--backends", BACKENDS, "--serve", server, *flags)
    lab = Lab(folder)
    try:
        wire = Wire(lab)
        with wire.to_close:
            yield wire
            for node in PHONES.values():  # A socket that goes on trying can keep the kernel from removing its device.
                lab.exec(node, "ss", "-Kt")
    finally:
        lab.down()


@pytest.fixture(scope="module", name="wire")
def shared_xdp_wire(tmp_path_factory):
    """For tests of a backend's host, to which the balancers' engine makes no difference."""
    with wired_lab(tmp_path_factory.mktemp("wire") / "lab", "--engine", "xdp") as wire:
        yield wire


@pytest.fixture(scope="module", name="wire", params=["udp", "xdp"])
def shared_wire(tmp_path_factory, request):
    """One fleet for a module's tests, each of which leaves it in working order."""
    with wired_lab(tmp_path_factory.mktemp("wire") / "lab", "--engine", request.param) as wire:
        yield wire
