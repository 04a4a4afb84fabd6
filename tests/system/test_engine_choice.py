"""A balancer's engines, on a host that has only it and one device."""

import re
import signal
import subprocess
import sys
import time

import pytest

from conftest import BIN, eventually

ADDRESS = "10.0.1.1"


class Host:
    def __init__(self, folder):
        self.folder = folder
        self.log = folder / "log"
        self.first = subprocess.Popen(["unshare", "--net", "sh", "-c", "echo; read _"], stdin=subprocess.PIPE,
                                      stdout=subprocess.PIPE)
        self.first.stdout.readline()
        self.enter = ["nsenter", "--net", "--target", str(self.first.pid)]
        self.balancer = None
        self.sh(f"""{BIN}/hover init --dir {folder}/fleet --ipv4 192.0.2.10 --ports 1883 --controllers 10.0.0.1 \
                  --balancers {ADDRESS}
                sysctl net.ipv4.conf.all.forwarding=1
                ip link set lo up
                ip link add eth0 up type veth peer wire
                ip link set wire up
                ethtool -K wire gro on
                ip address add {ADDRESS}/24 dev eth0""")

    def sh(self, script):
        return subprocess.run([*self.enter, "sh", "-ec", script], check=True, stdout=subprocess.PIPE, text=True).stdout

    def start(self, *options):
        self.stop()
        with self.log.open("w") as log:
            self.balancer = subprocess.Popen(
                [*self.enter, BIN / "hover", "balancer", "--config", self.folder / "fleet/fleet.toml", "--address",
                 ADDRESS, "--state-dir", self.folder / "state", "--threads", "1", *options], stdout=log, stderr=log)

    def stop(self):
        if self.balancer:
            self.balancer.kill()
            self.balancer.wait()

    def says(self, words):
        eventually(lambda: words in self.log.read_text() or self.balancer.poll() is not None)
        assert self.balancer.poll() is None, self.log.read_text()

    def program(self, device="eth0"):
        return self.sh(f"ip link show {device}").partition("prog/xdp")[2].strip()


@pytest.fixture(name="host")
def one_host(tmp_path):
    host = Host(tmp_path)
    yield host
    host.stop()
    host.first.communicate()


def test_xdp_is_the_default_and_a_start_without_it_removes_the_program(host):
    host.start()
    host.says("forwarding in XDP on eth0")
    assert "hover_balance" in host.program()
    host.start("--interface", "none")
    eventually(lambda: not host.program())


@pytest.mark.parametrize("mode", ["xdpgeneric", "xdpdrv"])
def test_another_applications_program_stays(host, mode):
    source = '[[gnu::section("xdp")]] int stranger() { return 2; }'
    host.sh(f"""echo '{source}' | clang-19 -std=c23 -O2 -target bpf -xc -c - -o {host.folder}/stranger.o
            ip link set eth0 {mode} obj {host.folder}/stranger.o sec xdp""")
    host.start("--interface", "eth0")
    host.says("forwarding in threads")
    assert "stranger" in host.program()


def test_a_device_with_only_generic_xdp_gets_none(host):
    host.sh(f"ip address flush eth0; ip link add br0 up type bridge; ip address add {ADDRESS}/24 dev br0")
    host.start()
    host.says("forwarding in threads, not in XDP on br0")
    assert not host.program("br0")


def test_a_named_device_must_exist(host):
    host.start("--interface", "eth9")
    assert host.balancer.wait(20) != 0
    assert "no network device eth9" in host.log.read_text()


# They are routed into the balancer's device, and the host has no other route. The last is a SYN with a FIN.
SEND_SYNS_THEN_ACKS = """
import socket, struct
out = socket.socket(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_TCP)
for seq, flags in enumerate([2] * 3000 + [0x10] * 500 + [3]):
    out.sendto(struct.pack("!HHIIBBHI", 4000, 1883, seq, 0, 0x50, flags, 9999, 0), ("192.0.2.10", 0))
"""


def test_threads_that_are_behind_shed_syns_that_come_as_plain_ip_and_no_acks(host):
    def drops():
        metrics = host.sh(f"curl -s http://{ADDRESS}:6083/metrics || true")
        return {reason: int(count) for reason, count in re.findall(r'drops_total{reason="(\w+)"} (\d+)', metrics)}

    host.start("--interface", "none")
    assert eventually(drops)["first_syn"] == 0
    host.balancer.send_signal(signal.SIGSTOP)
    host.sh(f"{sys.executable} <<'END'{SEND_SYNS_THEN_ACKS}END")
    host.balancer.send_signal(signal.SIGCONT)
    eventually(lambda: drops()["bad_tcp_header"] == 1)
    dropped = drops()
    assert dropped["first_syn"] > 1000
    # The fleet has no backend, so the SYNs alone make up this sum.
    assert dropped["first_syn"] + dropped["no_backend"] == 3000


@pytest.mark.parametrize("address", [ADDRESS, "10.0.1.2"])
def test_a_second_balancer_is_refused_and_leaves_the_first_alone(host, address):
    host.sh("ip address add 10.0.1.2/24 dev eth0")
    host.start()
    host.says("forwarding in XDP on eth0")
    program = host.program()
    refusal = host.sh(f"""! timeout 20 {BIN}/hover balancer --config {host.folder}/fleet/fleet.toml \
        --address {address} --state-dir {host.folder}/second --interface none 2>&1""")
    assert "another balancer is running on this host" in refusal
    assert host.program() == program and host.balancer.poll() is None


# A macvlan stands for a card: its driver refuses XDP, and the balancer cannot know that it does not restart for that.
def test_a_card_that_refused_is_asked_again_only_once_its_mtu_changes(host, monkeypatch):
    driver = 'int bpf_xdp_attach() { dprintf(2, "ASKED"); return -(errno = ENOMEM); }'
    host.sh(f"""echo '{driver}' | gcc -include errno.h -include stdio.h -shared -fPIC -xc - -o {host.folder}/driver.so
            ip link add link eth0 card up type macvlan""")
    with monkeypatch.context() as patch:
        patch.setenv("LD_PRELOAD", f"{host.folder}/driver.so")
        host.start("--interface", "card")
    host.says("not in XDP on card: the driver refuses")
    time.sleep(4)  # A virtual link would be asked twice more.
    assert host.log.read_text().count("ASKED") == 1
    host.sh("ip link set card down mtu 1400")
    eventually(lambda: host.log.read_text().count("ASKED") == 2)
