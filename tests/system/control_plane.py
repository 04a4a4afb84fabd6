"""Three real controllers with their etcd members, on loopback addresses of their own, and a client of their API."""

import errno
import http.client
import itertools
import json
import os
import random
import shutil
import signal
import socket
import ssl
import subprocess
import sys
import threading
import time
import uuid
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from ipaddress import IPv4Address
from pathlib import Path

import pytest

HOVER = Path(os.environ.get("HOVER_BIN", Path(__file__).resolve().parents[2] / "build/bin")) / "hover"
PATIENCE_S = 60


def backend(number):
    """An address on loopback, so that the controllers' polls stay on this machine."""
    return f"127.0.{100 + number // 250}.{1 + number % 250}"


def reserve_network():
    """A /24 of loopback, and a socket that keeps other tests from drawing it for as long as it is open."""
    draw = random.SystemRandom()
    reservation = socket.socket(socket.AF_UNIX)
    while True:
        network = f"127.{draw.randint(1, 254)}.{draw.randint(0, 250)}"
        try:
            reservation.bind(f"\0windhover-test-{network}")
            return network, reservation
        except OSError as error:
            if error.errno != errno.EADDRINUSE:
                raise


def copy_folder(source, target):
    subprocess.run(["cp", "--archive", "--sparse=always", source, target], check=True)


class ControlPlane:
    program = HOVER  # For the nodes that are started from now on.

    def __init__(self, folder, balancers=1):
        self.folder = Path(folder)
        self.network, self.reservation = reserve_network()
        self.addresses = [f"{self.network}.{1 + index}" for index in range(3)]
        self.balancers = [str(IPv4Address(f"{self.network}.10") + index) for index in range(balancers)]
        self.processes = {}
        self.hover("init", "--dir", self.folder, "--ipv4", "192.0.2.1", "--ports", "5222", "--controllers",
                   ",".join(self.addresses), "--balancers", ",".join(self.balancers), "--routers", f"{self.network}.9")
        self.token = self.secret("admin")
        self.tls = ssl.create_default_context(cafile=self.folder / "keys/ca.crt")

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.kill(*self.processes)
        for log in sorted(self.folder.glob("?.log")):
            print(f"--- {log.name}", *(line[:250] for line in log.read_text().splitlines()[-25:]), sep="\n",
                  file=sys.stderr)

    def hover(self, *arguments):
        environment = {**os.environ, "HOVER_CONFIG": str(self.folder / "fleet.toml")}
        return subprocess.run([HOVER, *arguments], env=environment, check=True, capture_output=True, text=True).stdout

    def secret(self, name):
        return (self.folder / f"keys/{name}.token").read_text().strip()

    def disk(self, node):
        return self.folder / f"state-{node}"

    def launch(self, node, role, address, *flags):
        with open(self.folder / f"{node}.log", "a") as log:
            self.processes[node] = subprocess.Popen(
                ["setpriv", "--pdeathsig=KILL", self.program, role, "--config", self.folder / "fleet.toml",
                 "--address", address, "--state-dir", self.disk(node), *flags], stdout=log, stderr=log,
                start_new_session=True)

    def start(self, *nodes, bootstrap=False):
        for node in nodes:
            self.launch(node, "controller", self.addresses[node], *(["--bootstrap"] if bootstrap else []))

    def start_balancers(self):
        for index, address in enumerate(self.balancers):
            self.launch(f"balancer{index}", "balancer", address)

    def bootstrap(self):
        self.start(0, 1, 2, bootstrap=True)
        self.wait_for_voters()
        self.read("/v1/status")

    def signal(self, number, *nodes):
        for node in nodes:
            os.killpg(self.processes[node].pid, number)

    def kill(self, *nodes):
        self.signal(signal.SIGKILL, *nodes)
        for node in nodes:
            self.processes.pop(node).wait()

    def save_disk(self, node):
        """Copies the folder of a controller that is down."""
        copy_folder(self.disk(node), self.folder / f"saved-{node}")

    def change_disk(self, node, disk):
        """`disk` is kept, rebooted (kept, but with its seal void), cut short, empty or old."""
        if disk == "cut short":
            os.truncate(self.disk(node) / "etcd/data/member/snap/db", 8192)
            os.truncate(copy := self.disk(node) / "copy", copy.stat().st_size // 2)
        if disk == "rebooted":
            (self.disk(node) / "etcd/seal").unlink(missing_ok=True)
        if disk in ("empty", "old"):
            shutil.rmtree(self.disk(node))
        if disk == "old":
            copy_folder(self.folder / f"saved-{node}", self.disk(node))

    def connect(self, node, timeout=6):
        return http.client.HTTPSConnection(self.addresses[node], 6082, timeout=timeout, context=self.tls)

    def ask(self, node, path, body=None, token=None, timeout=6, connection=None):
        """One request. Returns the status and the parsed body, or (0, {}) if no answer came."""
        link = connection or self.connect(node, timeout)
        try:
            data = json.dumps(body).encode() if isinstance(body, dict) else body
            headers = {} if token == "" else {"Authorization": f"Bearer {token or self.token}"}
            link.request("GET" if body is None else "POST", path, data, headers)
            response = link.getresponse()
            return response.status, json.loads(response.read())
        except (OSError, http.client.HTTPException):
            return 0, {}
        finally:
            if not connection:
                link.close()

    def insist(self, path, body=None, nodes=(0, 1, 2), timeout=6):
        deadline = time.monotonic() + PATIENCE_S
        for node in itertools.cycle(nodes):
            status, answer = self.ask(node, path, body, timeout=timeout)
            if status not in (0, 503) and not answer.get("stale"):
                assert status in (200, 202), answer
                return answer
            assert time.monotonic() < deadline, f"no answer to {path}: {answer}"
            time.sleep(0.05)

    def change(self, op, backends, nodes=(0, 1, 2), timeout=6, **fields):
        """Retries, as a client should, until the change is acknowledged."""
        body = {"op": op, "backends": backends, "request_id": uuid.uuid4().hex, **fields}
        return self.insist("/v1/changes", body, nodes, timeout)

    def read(self, path, nodes=(0, 1, 2)):
        return self.insist(path, nodes=nodes)

    def members(self, nodes=(0, 1, 2)):
        return {entry["address"]: entry for entry in self.read("/v1/backends", nodes)["backends"]}

    def leader(self):
        deadline = time.monotonic() + PATIENCE_S
        while not (address := self.read("/v1/status")["etcd_leader"]):
            assert time.monotonic() < deadline, "no leader"
        return self.addresses.index(address)

    def connect_to_etcd(self, node):
        tls = ssl.create_default_context(cafile=self.folder / "keys/ca.crt")
        tls.load_cert_chain(self.folder / "keys/controller.crt", self.folder / "keys/controller.key")
        return http.client.HTTPSConnection(self.addresses[node], 2379, timeout=2, context=tls)

    def etcd(self, node, method, body=None):
        """Asks a member of etcd itself. Returns {} if it does not answer."""
        link = self.connect_to_etcd(node)
        try:
            status, answer = self.ask(node, f"/v3/{method}", body or {}, token="", connection=link)
            return answer if status == 200 else {}
        finally:
            link.close()

    def wait_for_voters(self):
        """Returns once every member serves as a voter and its controller has noticed."""
        deadline = time.monotonic() + PATIENCE_S
        for node in range(3):
            while not (self.etcd(node, "kv/range", {"key": "AA=="})
                       and self.ask(node, "/v1/status?backends=false")[1].get("etcd_leader")):
                assert time.monotonic() < deadline, f"controller {node} did not become a voter"
                time.sleep(0.1)


@pytest.fixture
def founded(tmp_path):
    with ControlPlane(tmp_path) as plane:
        plane.bootstrap()
        yield plane


@contextmanager
def writing(plane, pause_s=0.02):
    """Adds backends through all three controllers. Gives the list of those acknowledged, which keeps growing."""
    acknowledged = []
    numbers = itertools.count()
    done = threading.Event()

    def write(first):
        while not done.wait(pause_s):
            address = backend(next(numbers))
            plane.change("add", [address], nodes=[(first + step) % 3 for step in range(3)], timeout=1.5)
            acknowledged.append(address)

    with ThreadPoolExecutor() as pool:
        writers = [pool.submit(write, first) for first in range(3)]
        try:
            yield acknowledged
        finally:
            done.set()
        for writer in writers:
            writer.result()


def wait_for_more(acknowledged):
    goal = len(acknowledged) + 10
    deadline = time.monotonic() + PATIENCE_S
    while len(acknowledged) < goal:
        assert time.monotonic() < deadline, "writes did not resume"
        time.sleep(0.01)
