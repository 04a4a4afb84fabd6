"""Plays nine-million.toml, and prints when each phase's work was done and what the cores did meanwhile.

    python3 journal/experiments/where_time_goes.py build/bin/hover-lab [SCALE]

It needs root and perf. journal/where-the-time-goes.md explains the output.
"""

import json
import re
import struct
import subprocess
import sys
import tempfile
import time
import tomllib
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any, NamedTuple

SCENARIO = Path(__file__).with_name("nine-million.toml")
PRODUCT = {"balancer", "gate", "control", "etcd"}
NETWORK = re.compile(r"net_rx_action|tcp_|udp_|sock_|tun_|veth_|packet_")
SAMPLE = re.compile(r"^\s*(-?\d+)\s+([\d.]+):(.*?)\n\n", re.M | re.S)
MICRO = 1e-6


class Call(NamedTuple):
    """As in lab/check/records.hpp. Times are the lab's, in microseconds."""

    at: int
    flow: int
    connect_took: int
    lasted: int
    backend: int
    ending: int
    surge: bool


@dataclass
class Reading:
    """Totals since the machine's boot, in seconds. `running` and `queued` are those of the product's threads."""

    at: float
    disk: float
    stolen: float
    running: float
    queued: float


class Meter:
    """Learns which program each process is, and adds up the scheduler's counts for the product's threads."""

    def __init__(self) -> None:
        self.programs: dict[int, str] = {}
        self.threads: dict[Path, tuple[int, ...]] = {}
        self.readings: list[Reading] = []

    def read(self) -> None:
        for process in Path("/proc").glob("[0-9]*"):
            try:
                self.read_process(process)
            except OSError:
                continue  # It has just ended.
        ticks = [int(word) / 100 for word in Path("/proc/stat").read_text().split()[1:9]]
        running, queued = (sum(counts[column] for counts in self.threads.values()) / 1e9 for column in (0, 1))
        self.readings.append(Reading(time.monotonic(), ticks[4], ticks[7], running, queued))

    def read_process(self, process: Path) -> None:
        path, command, *_ = (process / "cmdline").read_text().split("\0") + [""]
        program = command if Path(path).name == "hover" else Path(path).name
        if program in PRODUCT:
            self.programs[int(process.name)] = program
            for stats in process.glob("task/*/schedstat"):
                self.threads[stats] = tuple(map(int, stats.read_text().split()))

    def near(self, instant: float) -> Reading:
        return min(self.readings, key=lambda reading: abs(reading.at - instant))


def work_of(pid: int, stack: str, programs: dict[int, str]) -> str:
    """A packet is carried in the context of whoever sent it, so the stack counts before the process does."""
    if "_hover_" in stack:
        return "bpf"
    if NETWORK.search(stack):
        return "net"
    return "idle" if pid == 0 else programs.get(pid, "lab")


def read_samples(profile: Path, programs: dict[int, str]) -> list[tuple[float, str]]:
    text = subprocess.check_output(["perf", "script", "-i", profile, "-F", "pid,time,ip,sym"], text=True,
                                   stderr=subprocess.DEVNULL)
    return [(float(at), work_of(int(pid), stack, programs)) for pid, at, stack in SAMPLE.findall(text)]


def read_records(folder: Path, name: str, layout: str) -> Iterator[tuple[Any, ...]]:
    for path in folder.glob(f"records/*.{name}"):
        data = path.read_bytes()
        yield from struct.iter_unpack(layout, data[:len(data) - len(data) % struct.calcsize(layout)])


def quantiles(micros: Iterable[float], *shares: float) -> list[float]:
    ordered = sorted(micros) or [float("nan")]
    return [round(ordered[min(int(share * len(ordered)), len(ordered) - 1)] * MICRO, 2) for share in shares]


class Timeline:
    """The phases of one run. Each prints its line, and returns its start and the time by which 90% was done."""

    def __init__(self, folder: Path) -> None:
        facts = [line.split() for line in (folder / "records/facts-0.txt").read_text().splitlines()]
        self.begin = next(int(fact[0]) for fact in facts if fact[1] == "begin") / 1000
        self.removed = {int(fact[3]) for fact in facts if fact[4] == "remove"}
        self.events = {event["do"]: event for event in tomllib.loads(SCENARIO.read_text())["event"]}
        # A client learns its backend only from an answer, so a silent one's comes from the servers' records.
        accepted = {flow: backend for _, flow, backend, kind in read_records(folder, "server", "qQII") if kind == 0}
        self.calls = [Call(at, flow, took, lasted, backend or accepted.get(flow, 0), *rest)
                      for at, flow, took, lasted, backend, *rest in read_records(folder, "call", "qQqq8xIB?2x")]
        self.comebacks = {flow: at for at, flow in read_records(folder, "comeback", "qQ")}

    def time_of(self, event: str) -> float:
        return self.begin + float(self.events[event]["at_s"]) / MICRO

    def dials(self, name: str, calls: list[Call]) -> tuple[float, float]:
        start = min(call.at for call in calls)
        connected = [call for call in calls if call.ending != 0]
        done = quantiles((call.at + call.connect_took - start for call in connected), 0.5, 0.9, 1)
        lasts: dict[int, int] = defaultdict(int)
        for call in connected:
            lasts[call.backend] = max(lasts[call.backend], call.at + call.connect_took - start)
        print(name, len(calls), "failed", len(calls) - len(connected), "done", done,
              "backends", quantiles(lasts.values(), 0.5, 0.9, 1),
              "each", quantiles((call.connect_took for call in connected), 0.5, 0.99, 1),
              "last dial", quantiles((call.at - start for call in calls), 1),
              "over 1 s", sum(call.connect_took * MICRO > 1 for call in connected))
        return start, start + done[1] / MICRO

    def opening(self) -> tuple[float, float]:
        return self.dials("open", [call for call in self.calls if call.at < self.begin])

    def crash(self) -> tuple[float, float]:
        return self.time_of("crash"), self.time_of("crash") + 2 / MICRO

    def rack(self) -> tuple[float, float]:
        start = self.time_of("kill")
        lost = [call for call in self.calls if call.backend in self.removed and call.at + call.lasted > start]
        back = [(self.comebacks[call.flow] - start, call) for call in lost if call.flow in self.comebacks]
        done = quantiles((took for took, _ in back), 0.5, 0.9, 0.99, 1)
        lasts = {call.backend: took for took, call in sorted(back)}
        tail = [(took, call) for took, call in back if took * MICRO > done[1]]
        print("rack", len(lost), "not back", len(lost) - len(back), "done", done,
              "backends", quantiles(lasts.values(), 0.5, 0.9, 1),
              "told", quantiles((call.at + call.lasted - start for _, call in back), 0, 0.5, 0.9, 1),
              "tail's redial", quantiles((took + start - call.at - call.lasted for took, call in tail), 0.5, 1))
        return start, start + done[1] / MICRO

    def flood(self) -> tuple[float, float]:
        start = self.time_of("flood")
        end = start + self.events["flood"]["for_s"] / MICRO
        return self.dials("flood", [call for call in self.calls if start <= call.at < end])

    def storm(self) -> tuple[float, float]:
        return self.dials("storm", [call for call in self.calls if call.surge])


def play(lab: str, scale: str, folder: Path, meter: Meter) -> None:
    profiler = ["perf", "record", "-q", "-a", "-g", "--kernel-callchains", "-e", "cpu-clock", "-F", "13",
                "-k", "monotonic", "-o", str(folder / "profile"), "--"]
    command = [lab, "run", str(SCENARIO), "--scale", scale, "--dir", f"{folder}/lab", "--report", f"{folder}/report"]
    with subprocess.Popen(profiler + command, stdout=subprocess.DEVNULL) as run:
        while run.poll() is None:
            meter.read()
            time.sleep(0.5)


def print_report(report: dict[str, Any]) -> None:
    keys = ("connections", "packets_per_s", "broken_by_cause", "strays", "new_on_draining", "worst_propagation_ms",
            "worst_share_error", "moved", "flood_flows", "shortfalls")
    print("ok" if report["ok"] else "FAILED", *(report[key] for key in keys))
    for key in ("added_wait_ms", "moved_wait_ms", "offline_ms"):
        print(key, [round(report[key][quantile]) for quantile in ("p50", "p99", "p999", "max")])
    print("MB", [round(report["costs"][f"most_{program}_mb"]) for program in ("balancer", "gate")])


def main() -> None:
    lab, scale = [*sys.argv[1:], "1"][:2]
    meter = Meter()
    with tempfile.TemporaryDirectory() as name:
        folder = Path(name)
        play(lab, scale, folder, meter)
        print_report(json.loads((folder / "report").read_text()))
        samples = read_samples(folder / "profile", meter.programs)
        origin = struct.unpack("q", (folder / "lab/lab-clock").read_bytes()[:8])[0] / 1e9
        timeline = Timeline(folder / "lab")
        for phase in (timeline.opening, timeline.crash, timeline.rack, timeline.flood, timeline.storm):
            start, end = (origin + micros * MICRO for micros in phase())
            work = Counter(kind for at, kind in samples if start <= at < end)
            first, last = meter.near(start), meter.near(end)
            seconds = max(last.at - first.at, 0.5)
            print(f" {phase.__name__} %", *(f"{kind} {100 * n / work.total():.0f}" for kind, n in work.most_common()),
                  "| cores", *(f"{key} {(getattr(last, key) - getattr(first, key)) / seconds:.1f}"
                               for key in ("disk", "stolen", "running", "queued")))


main()
