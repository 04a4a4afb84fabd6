"""What the tests of an operator's work share: a lab with phones and servers to deploy, and a control plane with a CLI.
"""

import json
import os
import re
import shutil
import signal
import subprocess
import sys
import time
import urllib.request
from pathlib import Path

import hosts
import pytest
from conftest import BIN, eventually
from control_plane import HOVER, ControlPlane

PORT = 5222
CASES = pytest.mark.parametrize("trigger", [True, False], ids=["trigger", "control"])

# Its argument describes the build. It answers each message with its node's name, and port 8080 is its readiness check.
SERVER = """
import json, os, select, signal, socket, sys, threading
from contextlib import suppress
build = json.loads(sys.argv[1])
def talk(link, answer):
    with link, suppress(OSError):
        while link.recv(99999):
            link.sendall(answer.encode())
def accept(listener, answer):
    while True:
        threading.Thread(target=talk, args=(listener.accept()[0], answer), daemon=True).start()
answers = {port: os.environ["HOVER_NODE"] for port in build.get("ports", [5222])}
answers[8080] = "HTTP/1.1 200 OK\\r\\nContent-Length: 0\\r\\n\\r\\n"
if "replaces" in build:
    former = os.pidfd_open(build["replaces"])
    signal.pidfd_send_signal(former, signal.SIGTERM)
    select.select([former], [], [], 30)
listeners = {port: socket.create_server(("::", port), family=socket.AF_INET6, dualstack_ipv6=True, backlog=512)
             for port in answers}
for port in set(listeners) - set(build.get("never_accepts", [])):
    threading.Thread(target=accept, args=(listeners[port], answers[port]), daemon=True).start()
print(os.getpid(), flush=True)
signal.pause()
"""

# "COUNT PORT" dials that many and keeps those that are answered. "0 0" asks again on all that were kept.
PHONES = """
import collections, json, os, socket, sys
from concurrent.futures import ThreadPoolExecutor
def ask(phone):
    if phone is None:
        return "failed"
    try:
        phone.sendall(b"?")
        return phone.recv(99).decode() or "closed"
    except TimeoutError:
        return "silent"
    except OSError:
        return "reset"
def dial(number):
    try:
        return socket.create_connection((os.environ["HOVER_VIP" + "46"[number % 2]], port), float(sys.argv[1]))
    except OSError:
        return None
held = []
for line in sys.stdin:
    count, port = map(int, line.split())
    with ThreadPoolExecutor(100) as pool:
        phones = list(pool.map(dial, range(count))) or held
        answers = list(pool.map(ask, phones))
    if count:
        held += [phone for phone, answer in zip(phones, answers) if answer.startswith("backend")]
    print(json.dumps(collections.Counter(answers)), flush=True)
"""


class MqttPhones:
    """mqtt_phones.py on the hosts of deploy.md. Unlike hosts.Phones it returns the failures."""

    def __init__(self, site, *addresses):
        self.process = site.popen(hosts.PHONES, f"/usr/bin/python3 {hosts.HERE}/mqtt_phones.py {' '.join(addresses)}")

    def failures(self, command):
        print(command, file=self.process.stdin, flush=True)
        return json.loads(self.process.stdout.readline())["failures"]


def served(answers):
    return sum(count for answer, count in answers.items() if answer.startswith("backend"))


class Phones:
    def __init__(self, lab, node="phone", patience_s=6):
        self.process = lab.popen(node, sys.executable, "-c", PHONES, str(patience_s), stdin=subprocess.PIPE)

    def dial(self, count, port=PORT):
        """Counts who answered that many new phones."""
        print(count, port, file=self.process.stdin, flush=True)
        return json.loads(self.process.stdout.readline())

    def ask(self):
        """Counts who answers the phones that are connected."""
        return self.dial(0, 0)


class Fleet:
    """A lab whose servers can be deployed, and whose nodes can be run with other programs or files."""

    def __init__(self, lab, folder, build=None, **flags):
        self.folder = folder
        (folder / "server.py").write_text(SERVER)
        self.lab = lab(**{"backends": 2, **flags}, serve=self.server_command(build or {}) + " & exec sleep 1000")
        self.config = self.lab.dir / "fleet/fleet.toml"

    def server_command(self, build):
        return f"{sys.executable} {self.folder}/server.py '{json.dumps(build)}' > {self.folder}/$HOVER_NODE.pid"

    def restart_server(self, node, **build):
        pid = self.folder / f"{node}.pid"
        build["replaces"] = int(eventually(pid.read_text))
        pid.unlink()
        self.lab.popen(node, "sh", "-c", self.server_command(build))
        eventually(lambda: pid.exists() and pid.read_text())

    def cli(self, *words, timeout=90):
        return self.lab.exec("operator", "hover", *words, check=False, timeout=timeout)

    def backend(self, address):
        return next(one for one in self.lab.hover("backend", "list")["backends"] if one["address"] == address)

    def run(self, node, role, *flags, program=BIN / "hover", config=None):
        """Starts a node by hand, on the disk that the lab gave it. The lab's own process must have been ended."""
        name = node.replace("backend", "gate")
        disk = self.lab.dir / ("disks/memory" if role == "gate" else "disks") / name
        line = (f"echo $$; exec {program} {role} --config {config or self.config} --address $HOVER_ADDRESS "
                f"--state-dir {disk} {' '.join(flags)} >> {self.folder}/{name}.log 2>&1")
        process = self.lab.popen(node, "sh", "-c", line)
        process.inner = process.stdout.readline().strip()
        process.node = node
        return process

    def end(self, process):
        self.lab.sh(process.node, f"kill {process.inner}")
        process.wait(timeout=30)

    def reload(self, node):
        pid = re.search(r"pid=(\d+)", self.lab.sh(node, "ss -Hltnp sport = :6083"))[1]
        self.lab.sh(node, f"kill -HUP {pid}")

    def metrics(self, node):
        return self.lab.sh(node, "curl -sf --noproxy '*' $HOVER_ADDRESS:6083/metrics", check=False)

    def wait_for_controllers(self):
        def all_ready():
            done = self.cli("status", "--json")
            return done.returncode == 0 and all(one["ready"] for one in json.loads(done.stdout)["controllers"])
        eventually(all_ready, 60)

    def own_files(self, name):
        """A host's own copy of fleet.toml and keys/node.toml. Returns the path of the first."""
        config = self.folder / name / "fleet.toml"
        (config.parent / "keys").mkdir(parents=True)
        shutil.copy(self.config, config)
        shutil.copy(self.config.parent / "keys/node.toml", config.parent / "keys")
        return config

    def doctor(self, node, config, *flags):
        return self.lab.exec(node, BIN / "hover", "doctor", "--config", config, *flags, check=False)


class Plane(ControlPlane):
    """A control plane whose nodes read a copy of the operator's files, and may run another program."""

    def __init__(self, folder, balancers=1):
        Path(folder).mkdir(exist_ok=True)
        super().__init__(folder, balancers)
        self.program = HOVER
        self.copy("fleet.toml", *(f"keys/{path.name}" for path in (self.folder / "keys").iterdir()))

    def backends(self, count, first=0):
        return [f"{self.network}.{100 + number}" for number in range(first, first + count)]

    def copy(self, *names):
        """Gives the nodes those of the operator's files."""
        (self.folder / "nodes/keys").mkdir(parents=True, exist_ok=True)
        for name in names:
            shutil.copy(self.folder / name, self.folder / "nodes" / name)

    def launch(self, node, role, address, *flags):
        with open(self.folder / f"{node}.log", "a") as log:
            self.processes[node] = subprocess.Popen(
                ["setpriv", "--pdeathsig=KILL", self.program, role, "--config", self.folder / "nodes/fleet.toml",
                 "--address", address, "--state-dir", self.disk(node), *flags], stdout=log, stderr=log,
                start_new_session=True)

    def start_balancers(self):
        for index, address in enumerate(self.balancers):
            self.launch(f"balancer{index}", "balancer", address, "--threads", "1", "--interface", "none")

    def stop(self, *nodes):
        for node in nodes:
            self.processes[node].terminate()
        for node in nodes:
            self.processes.pop(node).wait(timeout=30)

    def reload(self, *nodes):
        for node in nodes or self.processes:
            self.processes[node].send_signal(signal.SIGHUP)
        time.sleep(1.5)

    def restart_on(self, program):
        """Takes the controllers to another release, one at a time."""
        self.program = program
        for node in range(3):
            self.stop(node)
            self.start(node)
            self.wait_for_voters()

    def lose_disks(self, *nodes):
        self.kill(*nodes)
        for node in nodes:
            shutil.rmtree(self.disk(node))

    def cli(self, *words, program=None):
        environment = {**os.environ, "HOVER_CONFIG": str(self.folder / "fleet.toml")}
        return subprocess.run([program or HOVER, *map(str, words)], env=environment, capture_output=True, text=True,
                              timeout=60)

    def metrics(self, address):
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        try:
            return opener.open(f"http://{address}:6083/metrics", timeout=3).read().decode()
        except OSError:
            return ""

    def counter_of_balancer(self, index=0):
        found = re.search(r"^hover_balancer_set_version (\d+)", self.metrics(self.balancers[index]), re.M)
        return int(found[1]) if found else 0

    def log(self):
        """The operators' changes, without the controllers' own."""
        entries = self.read("/v1/log?limit=10000")["log"]
        return [(one["op"], one["epoch"], one["counter"]) for one in entries if one["op"] not in ("restore", "rekey")]


def within(seconds, condition):
    """Whether `condition()` comes true in time."""
    deadline = time.monotonic() + seconds
    while not (value := condition()) and time.monotonic() < deadline:
        time.sleep(0.1)
    return value
