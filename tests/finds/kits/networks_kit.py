"""What the tests of networks share: short calls from any host of a site, other wirings for a host,
and a site for an emulator."""

import json
import subprocess
from pathlib import Path

import pytest

from conftest import BIN, ROOT, eventually
from hosts import BACKENDS, BALANCERS, BOOT, CONTROLLERS, IPV4, IPV6, PHONES, ROUTER, Site, ipv6_of

TRIGGER = pytest.mark.parametrize("trigger", [True, False], ids=["trigger", "control"])
HERE = Path(__file__).parent
CONTROLLER, BALANCER, BACKEND = CONTROLLERS[0], BALANCERS[0], BACKENDS[0]


def calls(site, count, *addresses, host=PHONES, patience_s=10):
    """How many of `count` calls to each address meet each fate. A call lasts a second."""
    return json.loads(site.sh(host, f"python3 -S {HERE}/mqtt_calls.py {count} {patience_s} {' '.join(addresses)}"))


def await_backends(site):
    site.type("hover backend add $BACKENDS --wait")


def faults(site, host):
    return [line for line in site.sh(host, "hover doctor", check=False).splitlines() if line.startswith("FAULT")]


def add_host(site, host):
    site.run("unshare", "--mount", "--net", "sh", "-ec", BOOT, "-", host)
    site.plug_in(host)
    site.sh(host, "ethtool -K eth0 tx off")
    site.sh(ROUTER, f"ethtool -K {host} tx off gro on")


def route_statically(site, ipv4_hops):
    """The manual's second kind of router: static routes that BFD judges, and no BIRD on the balancers."""
    ways = " ".join(f"via {hop} bfd" for hop in ipv4_hops)
    site.sh(ROUTER, f"""sed -i '/^protocol bgp/d; /^protocol static/,/bfd; }}$/d' /etc/bird/bird.conf
        echo 'protocol static {{ ipv4; route {IPV4}/32 {ways}; }}' >> /etc/bird/bird.conf
        systemctl restart bird""")
    for host in BALANCERS:
        site.sh(host, "systemctl stop bird")


def route_to_host(site, host, numbered=True):
    """Moves a host's addresses to `lo`, behind two uplinks of equal cost, `up0` and `up1`, and returns theirs. The
    router's ends are `HOST-0` and `HOST-1`. Links that are not numbered have only IPv6 addresses, which route IPv4."""
    _, second, third, last = host.split(".")
    subnets = [f"172.{20 + link}.{int(second + third + last)}" for link in (0, 1)]
    site.sh(host, f"ip link del eth0; ip address add {host} dev lo; ip address add {ipv6_of(host)} dev lo")
    for link in 0, 1:
        site.sh(ROUTER, f"ip link add {host}-{link} type veth peer up{link} netns $(cat /mnt/{host}/process)")
    for end, stem, near, far, ipv4, ipv6 in ((host, "up", 2, 1, f"default src {host}", "default"),
                                             (ROUTER, f"{host}-", 1, 2, host, ipv6_of(host))):
        for link, subnet in enumerate(subnets):
            device = f"{stem}{link}"
            site.sh(end, f"""ip link set {device} up; ethtool -K {device} tx off gro on
                ip address add fe80::{near}/64 dev {device} nodad""")
            if numbered:
                site.sh(end, f"ip address add {subnet}.{near}/30 dev {device}")
            ipv4 += f" nexthop via {f'{subnet}.{far}' if numbered else f'inet6 fe80::{far}'} dev {device}"
            ipv6 += f" nexthop via fe80::{far} dev {device}"
        site.sh(end, f"""sysctl net.ipv4.fib_multipath_hash_policy=1 net.ipv6.fib_multipath_hash_policy=1
            ip -4 route add {ipv4}; ip -6 route add {ipv6}""")
    return [f"{subnet}.2" for subnet in subnets]


def on_the_wire(site, port, statement):
    """The router does this, in BPF's C, to each `frame` that leaves by that port."""
    source = site.folder / "wire.c"
    source.write_text("#include <linux/bpf.h>\n#include <bpf/bpf_helpers.h>\n"
                      f'SEC("tc") int wire(struct __sk_buff* frame) {{ {statement}; return 0; }}\n')
    subprocess.run(f"clang-19 -O2 -target bpf -I/usr/include/$(gcc -dumpmachine) -c {source} -o {source}.o", shell=True,
                   check=True)
    site.sh(ROUTER, f"tc qdisc add dev {port} clsact; tc filter add dev {port} egress bpf da obj {source}.o sec tc")


def needs_device(kind):
    probe = f"ip link add eth0 type veth; ip link add link eth0 eth1 type {kind}"
    lacks = subprocess.run(["unshare", "--net", "sh", "-ec", probe], capture_output=True).returncode != 0
    return pytest.mark.skipif(lacks, reason=f"this kernel has no {kind}; tools/on_debian_kernel.sh runs one that has")


class SmallSite(Site):
    """One node of each role, with no package to install and slow BFD, so that an emulator can run it."""

    def build(self):
        self.environment |= {"PATH": f"{BIN}:{self.environment['PATH']}", "HOVER_CONFIG": "/mnt/fleet/fleet.toml"}
        self.run("unshare", "--mount", "--net", "sh", "-ec", BOOT, "-", ROUTER)
        self.sh(ROUTER, "sysctl net.ipv4.conf.all.forwarding=1 net.ipv6.conf.all.forwarding=1 "
                        "net.ipv4.conf.all.rp_filter=0")
        for host in PHONES, CONTROLLER, BALANCER, BACKEND:
            add_host(self, host)

    def start(self, balancer_options="", next_hop=BALANCER, server="mosquitto -c /mnt/broker"):
        def launch(host, role, options=""):
            self.sh(host, f"hover {role} --address {host} --state-dir /mnt/{role} {options} "
                          f"> /run/windhover-{role}.log 2>&1 &")

        self.sh(CONTROLLER, f"""printf 'listener 1883\\nallow_anonymous true\\n' > /mnt/broker
            hover init --dir /mnt/fleet --ipv4 {IPV4} --ipv6 {IPV6} --ports 1883 --controllers {CONTROLLER} \
              --balancers {BALANCER}""")
        launch(CONTROLLER, "controller", "--bootstrap")
        self.sh(BALANCER, "sysctl net.ipv4.conf.all.forwarding=1 net.ipv6.conf.all.forwarding=1 "
                          "net.ipv4.conf.all.rp_filter=0")
        launch(BALANCER, "balancer", f"--threads 1 {balancer_options}")
        self.sh(BACKEND, f"sysctl --load={ROOT}/packaging/gate-sysctl.conf; {server} > /run/server.log 2>&1 &")
        launch(BACKEND, "gate")
        self.sh(ROUTER, f"""echo 'router id {ROUTER}; protocol device {{}}
            protocol bfd {{ interface "*" {{ interval 1 s; multiplier 5; }}; }}
            protocol kernel {{ ipv4 {{ export all; }}; }} protocol kernel {{ ipv6 {{ export all; }}; }}
            protocol static {{ ipv4; route {IPV4}/32 via {next_hop} bfd; }}
            protocol static {{ ipv6; route {IPV6}/128 via {ipv6_of(next_hop)} bfd; }}' > /run/bird.conf
            bird -c /run/bird.conf -s /run/bird.ctl""")
        eventually(lambda: "is up" in self.log(BACKEND), 300)
        eventually(lambda: "DONE" in self.sh(CONTROLLER, f"hover backend add {BACKEND} --wait; echo DONE", False), 200)
        eventually(lambda: "is ready" in self.log(BALANCER), 100)

    def log(self, host):
        return self.sh(host, "sleep 0.5; cat /run/windhover-*.log", check=False)

    def close(self):
        for host in CONTROLLER, BALANCER, BACKEND:
            print(host, self.log(host)[-1500:])
        self.first.stdin.close()
        self.first.wait(timeout=60)


@pytest.fixture
def small_site(tmp_path):
    site = SmallSite(tmp_path)
    try:
        site.build()
        yield site
    finally:
        site.close()
