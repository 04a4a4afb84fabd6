"""Measures real controllers on loopback. Run it in its own network namespace, so that it counts only its own bytes:

  ninja -C build hover experiment-set_delivery
  PYTHONPATH=tests/system unshare -Urn python3 journal/experiments/control_speed.py WHAT BACKENDS
  PYTHONPATH=tests/system unshare -Urn python3 journal/experiments/control_speed.py WAY BACKENDS BALANCERS SECONDS

WHAT is requests, failover, pauses or rate.
set_delivery.cpp lists the ways, and `wide` is `real` with the backends dealt to 1,000 services.
No gates run, so every drain waits out the time for a silent gate.
"""

import os
import signal
import statistics
import subprocess
import sys
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from control_plane import HOVER, ControlPlane, backend


def cpu_seconds(pids: list[int]) -> float:
    fields = [Path(f"/proc/{pid}/stat").read_text().split() for pid in pids]
    return sum(int(stat[13]) + int(stat[14]) for stat in fields) / os.sysconf("SC_CLK_TCK")


def deal_to_services(plane: ControlPlane) -> None:
    """Also starts the balancers, and times the commands."""
    members = [entry["address"] for entry in plane.read("/v1/backends")["backends"]]
    path = plane.folder / "list.toml"
    path.write_text(
        "".join(f'[[service]]\nname = "s{n}"\nipv6 = "2001:db8:9::{n + 1}"\nports = [443]\npool = "p{n}"\n'
                for n in range(1000))
        + "".join(f'[[backend]]\naddress = "{address}"\npool = "p{n % 1000}"\n' for n, address in enumerate(members)))
    for command in (f"apply {path} --force", f"apply {path} --dry-run", "status", "service list", "backend list",
                    "service split s7 p7=95 p8=5", "service add new --ipv6 2001:db8:8::1 --ports 80 --pool p1",
                    "service remove new", f"backend weight {members[0]} 2", f"backend drain {members[1]}", "log"):
        began = time.monotonic()
        plane.hover(*command.split())
        print(f"{time.monotonic() - began:.2f} s: hover {command}")
    plane.start_balancers()


def delivery(plane: ControlPlane, way: str, seconds: str) -> None:
    controllers = [plane.processes[node].pid for node in range(3)]
    members = [int(child) for pid in controllers for task in Path(f"/proc/{pid}/task").iterdir()
               for child in (task / "children").read_text().split()]
    if way == "wide":
        way = "real"
        deal_to_services(plane)
    elif way == "real":
        plane.start_balancers()
    before = cpu_seconds(controllers), cpu_seconds(members)
    subprocess.run([HOVER.with_name("experiment-set_delivery"), plane.folder / "fleet.toml", seconds, way], check=True)
    print(f"  CPU seconds: controllers {cpu_seconds(controllers) - before[0]:.1f}, "
          f"etcd {cpu_seconds(members) - before[1]:.1f}")


def requests(plane: ControlPlane, everyone: list[str]) -> None:
    def fill_log(first: int) -> None:
        """Together, 10,000 entries of the greatest size."""
        link = plane.connect(0)
        for number in range(500):
            body = {"op": "weight", "backends": everyone[8 * first:][:8], "weight": 2 - number % 2}
            plane.ask(0, "/v1/changes", body, connection=link)

    with ThreadPoolExecutor(20) as pool:
        list(pool.map(fill_log, range(20)))
    backup = plane.read("/v1/backup")
    print(f"the backup has {len(backup['data'])} bytes")
    slowest: dict[str, float] = {}
    for turn in range(10):
        asked: dict[str, tuple[str, Any]] = {
            **{path: (path, None) for path in ("/v1/status", "/v1/backends", "/v1/log", "/v1/log?limit=10000",
                                               "/v1/backup", "/v1/explain?client=203.0.113.9:1")},
            "add one": ("/v1/changes", {"op": "add", "backends": [backend(20_000 + turn)]}),
            "drain one": ("/v1/changes", {"op": "drain", "backends": everyone[:1]}),
            "drain all": ("/v1/changes", {"op": "drain", "backends": everyone, "force": True}),
            "undrain all": ("/v1/changes", {"op": "undrain", "backends": everyone}),
            "apply, dry run": ("/v1/changes", {"op": "apply", "backends": everyone, "weight": 4, "dry_run": True}),
            "apply": ("/v1/changes", {"op": "apply", "backends": everyone, "weight": 2 + turn % 2}),
            "restore": ("/v1/restore", backup),
        }
        for name, (path, body) in asked.items():
            began = time.monotonic()
            status, answer = plane.ask(turn % 3, path, body)
            slowest[name] = max(slowest.get(name, 0), time.monotonic() - began)
            assert status == 200, answer
    for name, seconds in slowest.items():
        print(f"{name:36} slowest of 10: {seconds * 1000:.0f} ms")


def failover(plane: ControlPlane) -> None:
    for fault in (signal.SIGKILL, signal.SIGSTOP):
        waits = []
        for turn in range(10):
            leader = plane.leader()
            plane.signal(fault, leader)
            began = time.monotonic()
            plane.change("add", [backend(0)], nodes=[(leader + 1) % 3], weight=2 + turn % 2)
            waits.append(time.monotonic() - began)
            plane.kill(leader)
            plane.start(leader)
            plane.wait_for_voters()
        print(f"{fault.name} of the leader to the next acknowledgement: "
              f"{min(waits):.2f} / {statistics.median(waits):.2f} / {max(waits):.2f} s")


def timed_changes(plane: ControlPlane, node: int, address: str, done: threading.Event, gap_s: float) -> list[float]:
    """How long each change waited for its acknowledgement, retries included."""
    waits: list[float] = []
    link = plane.connect(node)
    while not done.wait(max(0, gap_s - sum(waits[-1:]))):
        body = {"op": "weight", "backends": [address], "weight": 2 + len(waits) % 2}
        began = time.monotonic()
        assert any(plane.ask(node, "/v1/changes", body, connection=link)[0] == 200 for _ in range(10))
        waits.append(time.monotonic() - began)
    return waits


def pauses(plane: ControlPlane) -> None:
    for disk in ("kept", "rebooted", "empty"):
        longest, until_ready = [], []
        for _ in range(6):
            leader, done = plane.leader(), threading.Event()
            plane.kill(victim := (leader + 1) % 3)
            plane.change_disk(victim, disk)
            with ThreadPoolExecutor() as pool:
                waits = pool.submit(timed_changes, plane, leader, backend(0), done, 0.02)
                began = time.monotonic()
                try:
                    plane.start(victim)
                    plane.wait_for_voters()
                finally:
                    done.set()
                until_ready.append(time.monotonic() - began)
            longest.append(max(waits.result()))
        print(f"{disk}: a change waited at most {statistics.median(longest):.2f} / {max(longest):.2f} s, "
              f"and all were ready in {statistics.median(until_ready):.2f} / {max(until_ready):.2f} s")


def rate(plane: ControlPlane) -> None:
    for clients, gap_s in (6, 0.06), (1, 0), (24, 0):
        done = threading.Event()
        with ThreadPoolExecutor(clients) as pool:
            jobs = [pool.submit(timed_changes, plane, one % 3, backend(one), done, gap_s) for one in range(clients)]
            time.sleep(5)
            done.set()
        waits = sorted(wait for job in jobs for wait in job.result())
        print(f"{clients} clients: {len(waits) / 5:.0f} changes a second, p50 {1000 * waits[len(waits) // 2]:.1f} ms, "
              f"p99 {1000 * waits[len(waits) * 99 // 100]:.1f} ms")


def main(way: str, backends: str, balancers: str = "1", seconds: str = "0") -> None:
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    with tempfile.TemporaryDirectory() as folder, ControlPlane(folder, int(balancers)) as plane:
        plane.bootstrap()
        everyone = [backend(number) for number in range(int(backends))]
        plane.change("add", everyone)
        if way == "requests":
            requests(plane, everyone)
        elif measure := {"failover": failover, "pauses": pauses, "rate": rate}.get(way):
            measure(plane)
        else:
            delivery(plane, way, seconds)


if __name__ == "__main__":
    main(*sys.argv[1:])
