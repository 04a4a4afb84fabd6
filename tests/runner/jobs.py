"""Groups the tests into jobs, and says what each needs, from what it took when costs.txt was last written."""

import math
from collections import defaultdict
from dataclasses import dataclass
from functools import cached_property

from costs import UNKNOWN_COST, Cost, read_costs

LANE_CORES = 8
HALF_LANE = LANE_CORES // 2
FREE_LANES = math.inf
# A test's work comes in bursts, so it is given more cores than it uses on average. journal/testing/tiers.md has why.
HEADROOM = 1.3
SPARE_CORES = 0.3
MOST_CORES_SHARED = 2.2
QUICK_S = 10


@dataclass(eq=False)
class Job:
    """Tests that run in one process, one after another."""

    name: str
    items: list
    cost: Cost | None

    @cached_property
    def marks(self):
        return {mark.name for item in self.items for mark in item.iter_markers()}

    @property
    def seconds(self):
        return (self.cost or UNKNOWN_COST).seconds

    @property
    def is_background(self):
        """It runs at idle priority, in the time that the tests of a shared lane leave."""
        return "computes" in self.marks

    @cached_property
    def cores(self):
        """A scenario fails if a neighbour's burst delays its clients or its load, so it shares no core."""
        busy = (self.cost or UNKNOWN_COST).busy_cores
        if "wide" in self.marks:
            return FREE_LANES
        if self.is_background:
            return 0
        if "alone" in self.marks or busy > MOST_CORES_SHARED:
            return LANE_CORES
        if "apart" in self.marks or "run_scenario" in self.items[0].fixturenames:
            return HALF_LANE
        return HEADROOM * busy + SPARE_CORES

    @property
    def is_quick(self):
        """Whether `make test` runs it."""
        is_short = self.cost is None or self.seconds <= QUICK_S * len(self.items)
        return "quick" in self.marks or is_short and self.cores < HALF_LANE and "slow" not in self.marks

    @cached_property
    def keeps_network_lock(self):
        """It holds the lock for long, or cannot wait for it."""
        return bool(self.marks & {"holds_network_lock", "needs_network_lock"})

    def can_run_beside(self, other):
        """Linux has one lock for the devices and routes of all namespaces. Only compilers and linters never take it."""
        if "builds" in other.marks and other.items[0].path == self.items[0].path:
            return False
        return not other.keeps_network_lock or "wide" in self.marks


def job_name(item):
    """The tests that share a module's fleet are one job. Every other test is a job by itself."""
    if "wire" not in item.fixturenames:
        return item.nodeid
    engine = item.callspec.params.get("wire", "") if hasattr(item, "callspec") else ""
    return f"{item.nodeid.split('::')[0]}::wire[{engine}]"


def plan_jobs(items):
    """Those that others must wait for come first, then the widest. Of each kind, the longest first."""
    groups = defaultdict(list)
    for item in items:
        groups[job_name(item)].append(item)
    costs = read_costs()
    jobs = [Job(name, members, costs.get(name)) for name, members in groups.items()]
    return sorted(jobs, reverse=True, key=lambda job: (job.keeps_network_lock, "builds" in job.marks,
                                                       job.cores if job.cores >= HALF_LANE else 0, job.seconds))
