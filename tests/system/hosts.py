"""The hosts of docs/deploy.md: namespaces round one Linux router, with no way out.

Each host has its own network, and its own copy-on-write /etc, /usr and /var, so packages are really installed on it.
All processes and files belong to one outer set of namespaces, and end with it.
"""

import json
import os
import re
import subprocess
import textwrap
from pathlib import Path

import pytest

from conftest import BIN, ROOT

HERE = Path(__file__).parent
ROUTER, OPERATOR, PHONES = "10.0.1.254", "10.0.0.100", "198.51.100.1"
CONTROLLERS, BALANCERS, BACKENDS = ([f"{net}.{i}" for i in (1, 2, 3)] for net in ("10.0.0", "10.0.1", "10.1.0"))
IPV4, IPV6 = "192.0.2.10", "2001:db8::10"
NEW_FLEET = ("Install", "Configure", "Start the controllers", "Start the gates", "Start the servers",
             "Start the balancers", "Configure the router", "Check")

# /mnt is the hosts' common ground. A host's first process writes its id there, which is how `ssh` finds the host.
SITE = """
mount -t tmpfs site /mnt
mkdir /mnt/bin
cp "$1/systemctl.py" /mnt/bin/systemctl
cat > /mnt/bin/ssh <<'END'
#!/bin/sh
process=$(cat "/mnt/$1/process") && shift && exec nsenter --target "$process" --mount --net sh -c "$*"
END
chmod +x /mnt/bin/ssh
echo ready
read -r _ || true
# The runner learns a daemon's CPU time only if this shell reaps it. Those that end with the namespace go uncounted.
pkill -KILL --parent 1 || true
sleep 0.3
"""

BOOT = """
for folder in etc usr var; do
  mkdir -p /mnt/$1/$folder /mnt/$1/work-$folder
  mount -t overlay -o lowerdir=/$folder,upperdir=/mnt/$1/$folder,workdir=/mnt/$1/work-$folder host /$folder
done
mount -t tmpfs -o mode=755 host /run
mount -t tmpfs -o mode=755 host /dev/net
mknod -m 666 /dev/net/tun c 10 200  # As udev makes it.
rm -rf /etc/windhover /var/lib/windhover-* /var/lib/apt/lists/*
ip link set lo up
sysctl -qw net.ipv6.conf.default.accept_dad=0 net.ipv4.conf.all.forwarding=0 net.ipv4.conf.all.rp_filter=1
sleep 1000 > /dev/null 2>&1 &
echo $! > /mnt/$1/process
"""


def ipv6_of(address):
    """10.0.1.2 also has 2001:db8:1:1::2."""
    _, second, third, host = address.split(".")
    return f"2001:db8:{int(second) + 1}:{third}::{host}"


def manual(page="deploy"):
    """The shell blocks of that page of docs/, by heading."""
    parts = re.split(r"^## (.*)\n", (ROOT / f"docs/{page}.md").read_text(), flags=re.M)[1:]
    return {title: [textwrap.dedent(block) for block in re.findall(r"```sh\n(.*?) *```", text, flags=re.S)]
            for title, text in zip(parts[::2], parts[1::2])}


class Site:
    def __init__(self, folder):
        self.folder = folder
        self.environment = {"PATH": "/mnt/bin:/usr/sbin:/usr/bin", "DEBIAN_FRONTEND": "noninteractive"}
        self.first = subprocess.Popen(
            ["unshare", "--pid", "--fork", "--kill-child", "--mount-proc", "--net", "bash", "-ec", SITE, "-", HERE],
            stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        assert self.first.stdout.readline() == "ready\n"
        inside = Path(f"/proc/{self.first.pid}/task/{self.first.pid}/children").read_text().strip()
        self.enter = ["nsenter", "--target", inside, "--pid", "--mount", "--net"]
        self.shell = None

    def build(self):
        subprocess.run(["cpack", "--config", BIN.parent / "CPackConfig.cmake", "-B", self.folder], check=True)
        hosts = [OPERATOR, PHONES, *CONTROLLERS, *BALANCERS, *BACKENDS]
        for host in [ROUTER, *hosts]:
            self.run("unshare", "--mount", "--net", "sh", "-ec", BOOT, "-", host)
        self.sh(ROUTER, "sysctl -w net.ipv4.conf.all.forwarding=1 net.ipv6.conf.all.forwarding=1 "
                        "net.ipv4.conf.all.rp_filter=0")
        for host in hosts:
            self.plug_in(host)
        # Over veth a router would hash by a number that the sender's kernel changes at each retransmission.
        self.sh(PHONES, "sysctl -w net.core.txrehash=0")
        self.shell = self.popen(OPERATOR, "bash -e")
        self.type(f"cd {self.folder}")
        self.follow("The hosts")

    def plug_in(self, host):
        subnet = host.rsplit(".", 1)[0]
        gateway = subnet + ".254"
        self.sh(ROUTER, f"""
            if ip link add n{subnet} up address 02:00:00:00:00:fe type bridge mcast_snooping 0; then
              ip address add {gateway}/24 dev n{subnet}
              ip address add {ipv6_of(gateway)}/64 dev n{subnet} nodad
            fi
            ip link add {host} up master n{subnet} type veth peer eth0 netns $(cat /mnt/{host}/process)""")
        # Over veth, XDP gets packets whose checksums were never filled in, and can send only to a peer with GRO.
        if host in [PHONES, *BALANCERS, *BACKENDS]:
            self.sh(host, "ethtool -K eth0 tx off")
            self.sh(ROUTER, f"ethtool -K {host} tx off gro on")
        self.sh(host, f"""
            ip link set eth0 up
            ip address add {host}/24 dev eth0
            ip address add {ipv6_of(host)}/64 dev eth0 nodad
            ip route add default via {gateway}
            ip route add default via {ipv6_of(gateway)}""")

    def run(self, *command, check=True):
        done = subprocess.run([*self.enter, *command], env=self.environment, stdin=subprocess.DEVNULL, text=True,
                              stdout=subprocess.PIPE, stderr=subprocess.STDOUT, timeout=120)
        assert not check or done.returncode == 0, f"{command}:\n{done.stdout}"
        return done.stdout

    def sh(self, host, script, check=True):
        return self.run("ssh", host, "set -e\n" + script, check=check)

    def popen(self, host, command):
        return subprocess.Popen([*self.enter, "ssh", host, "exec timeout 900 " + command], env=self.environment,
                                stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)

    def type(self, script):
        """Runs `script` in the operator's shell, which ends at the first command that fails."""
        print(f"{{ {script}\n}} < /dev/null\necho; echo END OF BLOCK", file=self.shell.stdin, flush=True)
        output = ""
        while (line := self.shell.stdout.readline()) != "END OF BLOCK\n":
            assert line, f"{script}\n{output[-4000:]}"
            output += line
        return output

    def follow(self, *headings):
        return "".join(self.type(block) for heading in headings for block in manual()[heading])

    def hover(self, words):
        return json.loads(self.sh(OPERATOR, f"hover {words} --json"))

    def next_hops(self):
        """How many ways the router has to each of the service's addresses, by BGP."""
        routes = (self.sh(ROUTER, f"ip -{family} route show proto bird") for family in (4, 6))
        return [text.count(" via ") for text in routes]

    def close(self):
        for host in CONTROLLERS + BALANCERS + BACKENDS:
            print(host, self.sh(host, "tail /run/windhover-*.log", check=False))
        self.first.stdin.close()
        self.first.wait(timeout=60)


class Phones:
    """mqtt_phones.py, running on the phones' host."""

    def __init__(self, site):
        self.process = site.popen(PHONES, f"/usr/bin/python3 {HERE}/mqtt_phones.py {IPV4} {IPV6}")

    def tell(self, command):
        """Returns what happened since the last call, and every failure so far."""
        print(command, file=self.process.stdin, flush=True)
        return json.loads(self.process.stdout.readline())

    def ask(self, command):
        """As `tell`, but no connection may have failed."""
        report = self.tell(command)
        assert report["failures"] == [], report
        return report


@pytest.fixture
def site(tmp_path):
    if os.geteuid() != 0:
        pytest.skip("installing packages and changing user on the test's hosts takes root")
    site = Site(tmp_path)
    try:
        site.build()
        yield site
    finally:
        site.close()
