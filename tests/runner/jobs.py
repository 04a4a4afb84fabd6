"""Groups the tests into jobs, and says what each needs, from what it took when costs.txt was last written."""

from collections import defaultdict
from dataclasses import dataclass
from pathlib import Path

COSTS = Path(__file__).with_name("costs.txt")
LANE_CORES = 8
HALF_LANE = LANE_CORES // 2
# A test's work comes in bursts, so it is given more cores than it uses on average.
HEADROOM = 1.8
LEAST_CORES = 1.1
UNKNOWN_COST = (30, 40)


@dataclass
class Job:
    """Tests that run in one process, one after another."""

    name: str
    items: list
    seconds: float
    cores: float

    @property
    def keeps_network_lock(self):
        """It holds the lock for long, or cannot wait for it."""
        marks = ("holds_network_lock", "needs_network_lock")
        return any(item.get_closest_marker(mark) for item in self.items for mark in marks)

    def can_run_beside(self, other):
        """Linux has one lock for the devices and routes of all namespaces. Only the linters never need it."""
        return not other.keeps_network_lock or self.name.startswith("tests/checks/lint.py")


def job_name(item):
    """The tests that share a module's fleet are one job. Every other test is a job by itself."""
    if "wire" not in item.fixturenames:
        return item.nodeid
    engine = item.callspec.params.get("wire", "") if hasattr(item, "callspec") else ""
    return f"{item.nodeid.split('::')[0]}::wire[{engine}]"


def read_costs():
    """Each job's seconds, and its seconds of CPU."""
    rows = (line.split(maxsplit=2) for line in COSTS.read_text().splitlines())
    return {name: (float(seconds), float(cpu_seconds)) for seconds, cpu_seconds, name in rows}


def write_costs(measured, root):
    """Keeps the costs of the jobs that did not run, unless their file has gone."""
    costs = sorted((read_costs() | measured).items())
    COSTS.write_text("".join(f"{max(seconds, 0.1):.1f} {cpu_seconds:.1f} {name}\n"
                             for name, (seconds, cpu_seconds) in costs if (root / name.split("::")[0]).exists()))


def cores_for(items, busy_cores):
    """A scenario fails if a neighbour's burst makes its phones wait or its load fall short, so it shares no core."""
    needed = max(HEADROOM * busy_cores, LEAST_CORES)
    if needed > HALF_LANE or any(item.get_closest_marker("alone") for item in items):
        return LANE_CORES
    is_apart = "run_scenario" in items[0].fixturenames or items[0].get_closest_marker("apart")
    return HALF_LANE if is_apart else needed


def plan_jobs(items):
    """Those that others must wait for come first, then whole lanes, then halves. Of each kind, the longest first."""
    groups = defaultdict(list)
    for item in items:
        groups[job_name(item)].append(item)
    costs = read_costs()
    jobs = []
    for name, members in groups.items():
        seconds, cpu_seconds = costs.get(name, UNKNOWN_COST)
        jobs.append(Job(name, members, seconds, cores_for(members, cpu_seconds / seconds)))
    return sorted(jobs, key=lambda job: (job.keeps_network_lock, job.cores // HALF_LANE, job.seconds), reverse=True)
