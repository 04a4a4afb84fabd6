"""What each job took when it was last timed."""

from pathlib import Path
from typing import NamedTuple

COSTS = Path(__file__).with_name("costs.txt")


class Cost(NamedTuple):
    seconds: float
    cpu_seconds: float

    @property
    def busy_cores(self):
        return self.cpu_seconds / self.seconds


UNKNOWN_COST = Cost(30, 40)


def read_costs():
    rows = (line.split(maxsplit=2) for line in COSTS.read_text().splitlines())
    return {name: Cost(float(seconds), float(cpu_seconds)) for seconds, cpu_seconds, name in rows}


def write_costs(measured, root):
    """Keeps the costs of the jobs that did not run, unless their file has gone."""
    costs = sorted((read_costs() | measured).items())
    COSTS.write_text("".join(f"{max(seconds, 0.1):.1f} {cpu_seconds:.1f} {name}\n"
                             for name, (seconds, cpu_seconds) in costs if (root / name.split("::")[0]).exists()))
