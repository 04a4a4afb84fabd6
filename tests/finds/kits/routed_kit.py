"""A small fleet behind a Linux router that sends plain IP, as in docs/deploy.md. So backends can call services too.

The daemons run as an unprivileged user, with the capabilities of their units.
"""

import collections
import contextlib
import ctypes
import json
import os
import socket
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from conftest import BIN, ROOT, eventually
from hosts import BOOT, IPV4, IPV6, PHONES, ROUTER, Site, ipv6_of
from networks_kit import add_host

TRIGGER = pytest.mark.parametrize("trigger", [True, False], ids=["trigger", "control"])
PORT = 5222
SECOND4, SECOND6 = "192.0.2.11", "2001:db8::11"
A, B, C, D, E = (f"10.1.0.{number}" for number in range(1, 6))
CAPABILITIES = {"controller": "+net_admin", "gate": "+net_admin,+bpf,+perfmon,+sys_admin",
                "balancer": "+net_admin,+net_raw,+bpf,+perfmon,+sys_admin"}

# Answers each line with its host's address, on the ports that it is given.
ECHO = """
import asyncio, contextlib, socket, sys
async def serve(reader, writer):
    with contextlib.suppress(OSError):
        while await reader.readline():
            writer.write(sys.argv[1].encode() + b"\\n")
    writer.close()
async def main():
    for port in sys.argv[2:]:
        listener = socket.create_server(("::", int(port)), family=socket.AF_INET6, dualstack_ipv6=True)
        await asyncio.start_server(serve, sock=listener, backlog=1024)
    await asyncio.Event().wait()
asyncio.run(main())
"""

NGINX = """
pid /run/nginx.pid; error_log /run/nginx.log; events { worker_connections 4096; }
http { access_log off; server { listen %(port)d; listen [::]:%(port)d; root /mnt;
  location = / { return 200 "%(host)s\\n"; } } }
"""


class Fleet(Site):
    def __init__(self, folder):
        super().__init__(folder)
        self.to_close = contextlib.ExitStack()

    def start(self, backends=3, balancers=1, controllers=1, gate_options="", balancer_options="", ports=(PORT,),
              addresses=f"--ipv4 {IPV4} --ipv6 {IPV6}", gates=None):
        """Starts every node. No backend is a member yet, and no server runs."""
        self.controllers, self.balancers, self.backends = (
            [f"{net}.{number + 1}" for number in range(count)]
            for net, count in (("10.0.0", controllers), ("10.0.1", balancers), ("10.1.0", backends)))
        self.root = Path(f"/proc/{self.enter[2]}/root")
        self.environment["HOVER_CONFIG"] = "/mnt/fleet/fleet.toml"
        self.run("sh", "-ec", f"touch /mnt/bin/hover; mount --bind {BIN}/hover /mnt/bin/hover")
        self.write("/mnt/echo.py", ECHO)
        self.run("unshare", "--mount", "--net", "sh", "-ec", BOOT, "-", ROUTER)
        self.sh(ROUTER, "sysctl net.ipv4.conf.all.forwarding=1 net.ipv6.conf.all.forwarding=1 "
                        "net.ipv4.conf.all.rp_filter=0 net.ipv4.fib_multipath_hash_policy=1 "
                        "net.ipv6.fib_multipath_hash_policy=1")
        for host in PHONES, *self.controllers, *self.balancers, *self.backends:
            add_host(self, host)
        self.sh(PHONES, "sysctl net.core.txrehash=0")
        for prefix, hops in ("192.0.2.0/24", self.balancers), ("2001:db8::/120", map(ipv6_of, self.balancers)):
            self.sh(ROUTER, f"ip route add {prefix} " + " ".join(f"nexthop via {hop}" for hop in hops))
        self.sh(PHONES, f"""hover init --dir /mnt/fleet {addresses} --ports {",".join(map(str, ports))} \
            --controllers {",".join(self.controllers)} --balancers {",".join(self.balancers)}
            chown -R nobody /mnt/fleet""")
        for host in self.controllers:
            self.launch(host, "controller", "--bootstrap")
        for host in self.balancers:
            self.sh(host, "sysctl net.ipv4.conf.all.forwarding=1 net.ipv6.conf.all.forwarding=1 "
                          "net.ipv4.conf.all.rp_filter=0")
            self.launch(host, "balancer", f"--threads 1 {balancer_options}")
        for host in self.backends:
            self.sh(host, f"sysctl --load={ROOT}/packaging/gate-sysctl.conf; touch /mnt/{host}/log")
        for host in gates or self.backends:
            self.launch(host, "gate", gate_options)
        for host in gates or self.backends:
            eventually(lambda: "is up" in self.log(host), 60)
        eventually(lambda: "DONE" in self.say("settings; echo DONE", check=False), 60)
        return self

    def launch(self, host, role, options="", address=None):
        held = "-all," + CAPABILITIES[role]
        self.sh(host, f"""install -d -o nobody /mnt/{host}/{role} /run/windhover-{role}
            setpriv --reuid=nobody --regid=nogroup --clear-groups --no-new-privs --inh-caps={held} \
              --ambient-caps={held} --bounding-set={held} \
              hover {role} --address {address or host} --state-dir /mnt/{host}/{role} {options} \
              >> /mnt/{host}/log 2>&1 &
            echo $! > /run/{role}.pid""")

    def stop(self, host, name, signal="TERM"):
        """Ends what `launch` or `spawn` started."""
        self.sh(host, f"""pid=$(cat /run/{name}.pid); kill -{signal} $pid
            for n in $(seq 200); do grep -qs '^State:.[^Z]' /proc/$pid/status || break; sleep 0.05; done""")

    def spawn(self, host, command, name="server"):
        self.sh(host, f"{command} >> /mnt/{host}/{name}.log 2>&1 & echo $! > /run/{name}.pid")

    def await_port(self, host, port):
        eventually(lambda: self.sh(host, f"ss -Hltn sport = {port}"))

    def echo(self, host, *ports, name="server"):
        self.spawn(host, f"python3 -S /mnt/echo.py {host} {' '.join(map(str, ports or [PORT]))}", name)
        self.await_port(host, (ports or [PORT])[-1])

    def nginx(self, host, port=PORT):
        self.write(f"/mnt/{host}/nginx.conf", NGINX % {"host": host, "port": port})
        self.sh(host, f"nginx -c /mnt/{host}/nginx.conf")

    def write(self, path, text):
        (self.root / path.lstrip("/")).write_text(text)

    def read(self, path):
        return (self.root / path.lstrip("/")).read_text()

    def log(self, host):
        return self.read(f"/mnt/{host}/log")

    def say(self, words, check=True):
        return self.sh(self.controllers[-1], f"hover {words}", check)

    def hover(self, words):
        return json.loads(self.say(f"{words} --json 2> /dev/null"))

    def join(self, *hosts, options=""):
        self.say(f"backend add {' '.join(hosts)} {options} --wait")

    def members(self):
        return {backend["address"]: backend for backend in self.hover("backend list")["backends"]}

    def metrics(self, host):
        lines = self.sh(host, f"curl -sS http://{host}:6083/metrics").splitlines()
        return {name: float(value) for name, value in (line.rsplit(" ", 1) for line in lines if line[0] != "#")}

    def sockets(self, host, count, family=socket.AF_INET):
        """A socket stays in the namespace that it was made in."""
        def make():
            with open(self.root / f"proc/{self.read(f'/mnt/{host}/process').strip()}/ns/net") as namespace:
                assert ctypes.CDLL(None).setns(namespace.fileno(), 0) == 0
            return [self.to_close.enter_context(socket.socket(family)) for _ in range(count)]

        with ThreadPoolExecutor(1) as thread:
            return thread.submit(make).result()

    def dial(self, count, address=IPV4, port=PORT, host=PHONES, patience_s=5):
        """Returns each socket, with the address of the backend that answered it or the reason why none did."""
        def one(phone):
            phone.settimeout(patience_s)
            return ask(phone, lambda: phone.connect((address, port)))

        phones = self.sockets(host, count, socket.AF_INET6 if ":" in address else socket.AF_INET)
        with ThreadPoolExecutor(min(count, 50)) as pool:
            return dict(zip(phones, pool.map(one, phones)))

    def tally(self, *arguments, **options):
        """As `dial`, but it hangs up, and counts the answers."""
        calls = self.dial(*arguments, **options)
        for phone in calls:
            phone.close()
        return collections.Counter(calls.values())

    def await_service(self, backends, address=IPV4, port=PORT):
        eventually(lambda: set(self.tally(12 * len(backends), address, port, patience_s=1)) == set(backends), 30)

    def close(self):
        self.to_close.close()
        if os.environ.get("SHOW_LOGS"):
            for host in self.controllers + self.balancers + self.backends:
                print(host, self.log(host)[-1500:])
        self.first.stdin.close()
        self.first.wait(timeout=60)


def ask(phone, first=lambda: None):
    try:
        first()
        phone.sendall(b"?\n")
        return phone.recv(999).decode().strip() or "closed"
    except TimeoutError:
        return "silent"
    except ConnectionRefusedError:
        return "refused"
    except OSError:
        return "reset"


def ask_again(calls):
    with ThreadPoolExecutor(50) as pool:
        return collections.Counter(pool.map(ask, calls))


@pytest.fixture
def fleet(tmp_path):
    site = Fleet(tmp_path)
    try:
        yield site
    finally:
        site.close()
