"""A gate finds out whether a phone would be served, says why not, and mends what it set up."""

import json
import re
import sys
import time
from pathlib import Path

import pytest
from conftest import BIN, eventually

SERVER = Path(__file__).with_name("moody_server.py")
PHONES = """
import collections, json, os, socket, sys
from concurrent.futures import ThreadPoolExecutor
def ask(phone):
    try:
        phone.sendall(b"?")
        return phone.recv(99).decode()
    except (OSError, AttributeError):
        return "failed"
def dial(number):
    try:
        return socket.create_connection((os.environ["HOVER_VIP" + "46"[number % 2]], int(os.environ["HOVER_PORT"])), 5)
    except OSError:
        return None
held = []
for line in sys.stdin:
    with ThreadPoolExecutor(50) as pool:
        phones = list(pool.map(dial, range(int(line)))) or held
        print(json.dumps(collections.Counter(pool.map(ask, phones))), flush=True)
    held = held or phones
"""


class Fleet:
    def __init__(self, lab, folder, style="epoll", backends=2):
        self.lab = lab(backends=backends, serve=f"exec {sys.executable} {SERVER} {style} {folder}")
        self.folder = folder
        self.phones = self.lab.popen("phone", sys.executable, "-c", PHONES, stdin=-1)

    def dial(self, count):
        """Who answered that many new phones. With 0, who answers the first that were dialled."""
        print(count, file=self.phones.stdin, flush=True)
        return json.loads(self.phones.stdout.readline())

    def unserved(self):
        """Why backend 0 does not serve, by family."""
        metrics = self.lab.sh("backend:0", "curl -sf --noproxy '*' $HOVER_ADDRESS:6083/metrics")
        return dict(re.findall(r'^hover_gate_unserved\{.*family="(\w+)",reason="(\w+)"', metrics, re.M))

    def signal_server(self, name):
        self.lab.sh("backend:0", f"kill -{name} $(cat {self.folder}/backend:0.pid)")

    def accepted(self):
        return (self.folder / "backend:0.log").read_text().split()

    def log(self):
        return "".join(path.read_text() for path in (self.lab.dir / "logs").glob("gate*0*"))

    def start_gate(self, *options):
        self.lab.do("kill", "gate:0")
        return self.lab.popen("backend:0", "sh", "-c", self.gate_command(*options))

    def gate_command(self, *options):
        return (f"exec {BIN}/hover gate --config {self.lab.dir}/fleet/fleet.toml --address $HOVER_ADDRESS "
                f"--state-dir {self.folder}/other-gate {' '.join(options)} 2>&1")


def both(reason):
    return {"ipv4": reason, "ipv6": reason}


@pytest.mark.parametrize("style", ["epoll", "poll", "accept"])
def test_a_frozen_server_gets_no_phones_and_a_well_one_sees_no_probe(lab, tmp_path, style):
    fleet = Fleet(lab, tmp_path, style)
    time.sleep(1)
    before = fleet.accepted()
    time.sleep(2)
    assert fleet.accepted() == before
    held = fleet.dial(40)
    assert set(held) == {"backend:0", "backend:1"}

    fleet.signal_server("STOP")
    eventually(lambda: fleet.unserved() == both("not_accepting"))
    time.sleep(1)
    assert fleet.dial(40) == {"backend:1": 40}
    assert "the server has stopped accepting" in fleet.log()

    fleet.signal_server("CONT")
    eventually(lambda: "backend:0" in fleet.dial(20))
    assert fleet.dial(0) == held


def test_a_slow_server_with_a_long_queue_does_not_flap(lab, tmp_path):
    fleet = Fleet(lab, tmp_path, "slow", backends=1)
    assert fleet.dial(12) == {"backend:0": 12}
    assert "stopped accepting" not in fleet.log()


def test_a_port_that_a_firewall_blocks_in_one_family_is_left_out(lab, tmp_path):
    fleet = Fleet(lab, tmp_path)
    fleet.lab.sh("backend:0", "nft 'add table ip6 wall; add chain ip6 wall in { type filter hook input priority 0; };"
                              "add rule ip6 wall in tcp dport 5222 drop'")
    eventually(lambda: fleet.unserved() == {"ipv6": "blocked"})
    fleet.lab.sh("backend:0", "nft delete table ip6 wall")
    eventually(lambda: fleet.unserved() == {})


def test_a_port_that_nat_sends_to_a_container_is_left_out(lab, tmp_path):
    fleet = Fleet(lab, tmp_path)
    box = fleet.lab.popen("backend:0", "unshare", "--net", "sh", "-c", f"""echo $$; read _
        ip link set eth0 up; ip address add 172.17.0.2/16 dev eth0; ip route add default via 172.17.0.1
        HOVER_NODE=box exec {sys.executable} {SERVER} epoll {tmp_path}""", stdin=-1)
    fleet.lab.sh("backend:0", f"""sysctl -qw net.ipv4.conf.all.forwarding=1
        ip link add box0 up type veth peer eth0 netns {box.stdout.readline().strip()}
        ip address add 172.17.0.1/16 dev box0
        nft 'add table ip box; add chain ip box in {{ type nat hook prerouting priority dstnat; }}
             add rule ip box in tcp dport 5222 dnat to 172.17.0.2'""")
    print(file=box.stdin, flush=True)
    eventually(lambda: fleet.unserved() == {"ipv4": "diverted"})


@pytest.mark.parametrize("url", ["http://127.0.0.1:8080/ready", "tcp://localhost:8080"])
def test_a_server_can_say_that_it_is_not_ready(lab, tmp_path, url):
    fleet = Fleet(lab, tmp_path)
    held = fleet.dial(40)
    fleet.start_gate("--ready-check", url)
    time.sleep(3)
    assert fleet.unserved() == both("not_ready")
    assert fleet.dial(40) == {"backend:1": 40}
    assert fleet.dial(0) == held

    serve_folder = f"cd {tmp_path}; exec {sys.executable} -m http.server -b 127.0.0.1 8080 2>log"
    fleet.lab.popen("backend:0", "sh", "-c", serve_folder)
    if url.startswith("http"):
        time.sleep(2)
        assert fleet.unserved() == both("not_ready")  # It answers 404.
        (tmp_path / "ready").touch()
    eventually(lambda: "backend:0" in fleet.dial(20))


def test_the_fleet_serves_when_every_backend_looks_unwell(lab, tmp_path):
    fleet = Fleet(lab, tmp_path, backends=1)
    fleet.start_gate("--ready-check", "tcp://127.0.0.1:8080")
    time.sleep(3)
    assert fleet.unserved() == both("not_ready")
    assert fleet.dial(20) == {"backend:0": 20}


def test_a_gate_mends_what_it_set_up(lab, tmp_path):
    fleet = Fleet(lab, tmp_path, backends=1)
    held = fleet.dial(20)
    for damage in ["ip link set hover0 down; ip link set hover0 up", "ip link set hover0 down", "ip link del hover0",
                   "ip address flush dev hover0", "ip rule del table 6080; ip -6 rule del table 6080",
                   "ip route flush table 6080", "tc qdisc del dev eth0 clsact", "tc qdisc del dev hover0 clsact",
                   "sysctl -qw net.ipv4.conf.hover0.forwarding=0"]:
        fleet.lab.sh("backend:0", damage)
        assert fleet.dial(0) == held, damage
        assert fleet.dial(10) == {"backend:0": 10}, damage


def test_what_a_gate_cannot_mend_makes_it_withdraw(lab, tmp_path):
    fleet = Fleet(lab, tmp_path)
    fleet.lab.sh("backend:0", "sysctl -qw net.ipv4.tcp_syncookies=0")
    eventually(lambda: fleet.unserved() == both("not_wired"))
    assert fleet.dial(40) == {"backend:1": 40}
    assert "net.ipv4.tcp_syncookies=1" in fleet.log()
    fleet.lab.sh("backend:0", "sysctl -qw net.ipv4.tcp_syncookies=1")
    eventually(lambda: "backend:0" in fleet.dial(20))


@pytest.mark.parametrize("options, error", [("", "another gate is running"), ("--ready-check /ready", "is not a URL"),
                                            ("--ready-check http://127.0.0.1/?#x", "is not a URL"),
                                            ("--ready-check tcp://127.0.0.1", "needs a port"),
                                            ("--ready-check http://example.org/", "is not an IP address")])
def test_a_second_gate_or_a_bad_check_is_refused_and_changes_nothing(lab, tmp_path, options, error):
    fleet = Fleet(lab, tmp_path, backends=1)
    filters = fleet.lab.sh("backend:0", "tc filter show dev eth0 ingress")
    second = fleet.lab.exec("backend:0", "sh", "-c", fleet.gate_command(options), check=False)
    assert second.returncode == 1 and error in second.stdout
    assert fleet.lab.sh("backend:0", "tc filter show dev eth0 ingress") == filters
    assert fleet.dial(10) == {"backend:0": 10}
