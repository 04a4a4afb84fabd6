"""Servers in network namespaces of their own, on another port, behind one gate process for each node."""

import json
import os
import sys
import time
from pathlib import Path

import pytest

from conftest import eventually
from wire import BACKENDS, chatter, wired_lab

SERVER = Path(__file__).with_name("line_server.py")
TARGET_PORT = 8443
FIREWALL = """table inet pod { chain input { type filter hook input priority 0; policy drop;
    ct state established,related accept; iif lo accept; ct state new tcp flags syn accept; }; }"""


class Nodes:
    """The lab's backends, as nodes. Their own servers are drained, so only endpoints get clients."""

    def __init__(self, wire, folder):
        self.wire, self.lab, self.folder = wire, wire.lab, folder
        self.addresses = [self.lab.address(f"backend:{index}") for index in range(BACKENDS)]
        self.port = f"{wire.port}={TARGET_PORT}"
        self.running = {}

    def run(self, node, name, setup="true"):
        """Starts a server in a new namespace that has no device but a loopback, which is down."""
        script = f"""{setup}; ln -sf /proc/$$/ns/net {self.folder}/{name}; echo $$
            HOVER_NODE={name} HOVER_PORT={TARGET_PORT} exec {sys.executable} {SERVER}"""
        process = self.lab.popen(f"backend:{node}", "unshare", "--net", "sh", "-ec", script)
        self.running[name] = process.stdout.readline().strip()

    def kill(self, name):
        self.lab.sh("operator", f"kill -KILL {self.running.pop(name)}; rm {self.folder}/{name}")

    def inside(self, name, script):
        return self.lab.sh("operator", f"nsenter --net={self.folder}/{name} sh -ec '{script}'")

    def add(self, node, name, *flags):
        endpoint = f"{self.addresses[node]}/{name}"
        self.lab.hover("backend", "add", endpoint, "--netns", self.folder / name, "--target-port", self.port, *flags)
        return endpoint

    def serve(self, node, name, setup="true", *flags):
        self.run(node, name, setup)
        endpoint = self.add(node, name, *flags)
        eventually(lambda: self.listed(endpoint)["health"] == "up")
        return endpoint

    def listed(self, endpoint=None):
        backends = {one["address"]: one for one in self.lab.hover("backend", "list")["backends"]}
        return backends[endpoint] if endpoint else backends

    def calls_to(self, *names):
        """Some of each kind of client for each, once new clients go to all of these and to no other."""
        def spread():
            calls = self.wire.mixed_calls(6 * len(names))
            return {call.backend for call in calls} == set(names) and calls
        return eventually(spread)

    def clear(self):
        endpoints = [name for name in self.listed() if "/" in name]
        for name in list(self.running):
            self.kill(name)
        if endpoints:
            self.lab.hover("backend", "remove", "--force", *endpoints)


@pytest.fixture(scope="module")
def shared_nodes(tmp_path_factory):
    folder = tmp_path_factory.mktemp("netns")
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("HOVER_NAMESPACES", str(folder))
        with wired_lab(tmp_path_factory.mktemp("wire") / "lab", "--engine", "xdp") as wire:
            nodes = Nodes(wire, folder)
            wire.lab.hover("backend", "drain", "--force", nodes.addresses[0])  # A member, and the others are not.
            wire.lab.hover("backend", "remove", "--force", *nodes.addresses[1:])
            yield nodes


@pytest.fixture
def nodes(shared_nodes):
    yield shared_nodes
    shared_nodes.clear()


def test_draining_one_endpoint_leaves_its_neighbour_alone(nodes):
    mqtt, _ = nodes.serve(0, "mqtt"), nodes.serve(0, "chat", f"echo '{FIREWALL}' | nft -f -")
    calls = nodes.calls_to("mqtt", "chat")
    assert all(call.ask("blob 300000") == (call.backend, "x" * 300000) for call in calls)
    assert all(call.ask("y" * 300000) == (call.backend, "y" * 300000) for call in calls)
    clients = nodes.inside("mqtt", "ss -Htn state established")
    assert "100.64." in clients and "2001:db8:1::" in clients

    with chatter(calls) as carry_on:
        nodes.lab.hover("backend", "drain", mqtt, "--deadline-s", 60)
        nodes.lab.do("rehash")
        carry_on()
        assert {call.backend for call in nodes.wire.mixed_calls(5)} == {"chat"}
    with chatter([call for call in calls if call.backend == "chat"]):
        nodes.lab.hover("backend", "drain", mqtt, "--deadline-s", 1)
        assert all(call.is_reset() for call in calls if call.backend == "mqtt")
        nodes.lab.hover("backend", "remove", mqtt, "--wait")
    eventually(lambda: "hover" not in nodes.inside("mqtt", "ip link") and "608" not in nodes.inside("mqtt", "ip rule"))


def test_a_plain_runc_container_is_served_and_drained(nodes, tmp_path):
    """It has runc's defaults: no device but a loopback, and no right to change its network."""
    def runc(words):
        nodes.lab.sh("backend:1", f"cd {tmp_path}; runc --root state {words} > log 2>&1 || ! cat log >&2")

    runc("spec")
    config = json.loads((tmp_path / "config.json").read_text())
    config["process"] |= {"terminal": False, "args": ["/usr/bin/python3", "/server.py"],
                          "env": ["HOVER_NODE=boxed", f"HOVER_PORT={TARGET_PORT}"]}
    shown = {"/server.py": SERVER} | {path: path for path in ("/usr", "/lib", "/lib64") if os.path.exists(path)}
    config["mounts"] += [{"destination": to, "source": str(shown[to]), "options": ["rbind", "ro"]} for to in shown]
    (tmp_path / "config.json").write_text(json.dumps(config))
    (tmp_path / "rootfs").mkdir()
    name = f"windhover-test-{os.getpid()}"
    runc(f"run --detach --pid-file pid {name}")
    try:
        (nodes.folder / "boxed").symlink_to(f"/proc/{(tmp_path / 'pid').read_text()}/ns/net")
        endpoint = nodes.add(1, "boxed")
        eventually(lambda: nodes.listed(endpoint)["health"] == "up")
        calls = nodes.calls_to("boxed")
        nodes.serve(2, "next")
        with chatter(calls) as carry_on:
            nodes.lab.hover("backend", "drain", endpoint, "--deadline-s", 60)
            carry_on()
            assert {call.backend for call in nodes.wire.mixed_calls(5)} == {"next"}
        for call in calls:
            call.close()
        nodes.lab.hover("backend", "remove", endpoint, "--wait")
    finally:
        runc(f"delete --force {name}")


def test_connections_outlive_their_nodes_gate(nodes):
    nodes.serve(1, "plain"), nodes.serve(1, "walled", f"echo '{FIREWALL}' | nft -f -")
    calls = nodes.calls_to("plain", "walled")
    with chatter(calls) as carry_on:
        nodes.lab.do("kill", "gate:1")
        nodes.lab.do("rehash")  # So the programs must answer the lookups too.
        carry_on()
        nodes.lab.do("start", "gate:1", "disk=empty")
        eventually(lambda: 'endpoint_accepting{endpoint="walled"} 1' in nodes.lab.sh(
            "backend:1", "curl -s http://$HOVER_ADDRESS:6083/metrics", check=False))
        nodes.lab.do("rehash")
        carry_on()
        nodes.calls_to("plain", "walled")


def test_a_killed_containers_clients_are_told_and_its_successor_serves(nodes):
    endpoint = nodes.serve(2, "web")
    calls = nodes.calls_to("web")
    nodes.kill("web")
    began = time.monotonic()
    assert all(call.connection.recv(1) == b"" for call in calls)
    assert time.monotonic() - began < 2
    for call in calls:
        call.close()
    eventually(lambda: nodes.listed(endpoint)["health"] == "not-listening")
    nodes.run(2, "web")
    eventually(lambda: nodes.listed(endpoint)["health"] == "up")
    nodes.calls_to("web")


@pytest.mark.slow
def test_late_packets_open_nothing_at_the_next_holder_of_an_id(nodes):
    old = nodes.serve(2, "old")
    nodes.calls_to("old")
    talker, caller = nodes.wire.puppet(), nodes.wire.puppet()
    assert talker.connect(via=0) == "old"
    caller.believe(caller.syn(via=0))  # It holds a cookie.
    reused = nodes.listed(old)["id"]
    nodes.clear()
    time.sleep(62)
    for serial in range(20):  # The ids of other tests' endpoints are older.
        name = f"new{serial}"
        if nodes.listed(new := nodes.serve(2, name))["id"] == reused:
            break
    assert nodes.listed(new)["id"] == reused
    eventually(lambda: nodes.listed(new)["serving"])

    def bytes_in():
        return json.loads(nodes.inside(name, "ip -j -s link show hover-door"))[0]["stats64"]["rx"]["bytes"]
    before = bytes_in()
    for _ in range(20):
        caller.send(0)
        for puppet in talker, caller:
            puppet.send(0, "PA", b"x" * 1000 + b"\n")
        time.sleep(0.05)
    assert bytes_in() - before > 1000, "no late packet came by the door"
    assert "100.64." not in nodes.inside(name, "ss -Htan")
    assert nodes.listed(new)["opened"] == 0


def test_an_endpoint_says_that_it_lacks_its_namespace_until_that_comes(nodes):
    endpoint = nodes.add(2, "late")
    eventually(lambda: "namespace is missing" in (nodes.listed(endpoint)["why"] or ""))
    nodes.run(2, "late")
    eventually(lambda: nodes.listed(endpoint)["health"] == "up")
    nodes.calls_to("late")


def test_a_ready_check_is_called_within_the_namespace(nodes):
    nodes.serve(0, "ready", "true", "--ready-check", f"tcp://127.0.0.1:{TARGET_PORT}")
    nodes.run(0, "unready")
    endpoint = nodes.add(0, "unready", "--ready-check", f"tcp://127.0.0.1:{nodes.wire.port}")  # The host's server.
    eventually(lambda: "readiness check fails" in (nodes.listed(endpoint)["why"] or ""))
    nodes.calls_to("ready")


def test_a_containers_own_network_is_neither_used_nor_needed(nodes):
    """Its routes lead nowhere, its reverse-path filter is strict, and its device is narrow."""
    nodes.serve(1, "pod", """ip link add eth0 up mtu 1400 type veth peer far; ip link set far up
        ip address add 10.244.1.2/24 dev eth0; ip route add default via 10.244.1.1
        ip address add fd00::2/64 dev eth0 nodad; ip route add default via fd00::1
        sysctl -qw net.ipv4.conf.all.rp_filter=1""")
    assert all(call.ask("blob 300000") == ("pod", "x" * 300000) for call in nodes.calls_to("pod"))


def test_a_containers_own_calls_to_the_service_go_by_its_own_network(nodes):
    nodes.serve(1, "caller", """ip link add eth0 up type veth peer far; ip link set far up
        ip address add 10.244.1.2/24 dev eth0; ip route add default via 10.244.1.1""")
    assert "via 10.244.1.1 dev eth0" in nodes.inside("caller", "ip route get $HOVER_VIP4")


def test_a_container_cannot_send_by_its_door(nodes):
    nodes.serve(1, "rogue", "ip address add 10.244.1.2 dev lo")
    tap = nodes.wire.new_tap("backend:1")
    send = (f"import socket; s = socket.socket(2, 2); s.setsockopt(1, 25, b\"hover-door\"); "
            f"s.bind((\"10.244.1.2\", 0)); s.sendto(b\"not for the fleet\", (\"{nodes.addresses[2]}\", 9))")
    nodes.lab.exec("operator", "nsenter", f"--net={nodes.folder}/rogue", sys.executable, "-c", send)
    devices = set()
    tap.settimeout(1)
    for _ in range(2000):
        data, (device, *_) = tap.recvfrom(2000)
        if b"not for the fleet" in data:
            devices.add(device)
        elif devices and device == "eth0":
            break
    assert len(devices) == 1 and devices.pop().startswith("hover-e")


@pytest.mark.parametrize("words, complaint", [
    ("add NODE/x", "needs a network namespace"),
    ("add NODE/24 --netns /run/netns/x", "is no number"),
    ("add NODE --netns /run/netns/x", "only an endpoint has one"),
    ("add NODE/x --netns x", "must be a path"),
    ("add NODE/x --netns /x --target-port 443", "such as 443=8443"),
    ("add NODE/x NODE/y --netns /x", "would be in one namespace"),
    ("drain NODE/x", "NODE/x is not in the set"),
])
def test_a_bad_endpoint_is_refused(shared_nodes, words, complaint):
    node = shared_nodes.addresses[0]
    done = shared_nodes.lab.exec("operator", "hover", "backend", *words.replace("NODE", node).split(), check=False)
    assert done.returncode != 0 and complaint.replace("NODE", node) in done.stderr
