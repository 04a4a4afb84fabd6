"""Shares out the machine's cores."""

from jobs import HALF_LANE, LANE_CORES


def divide(cores, size):
    """Equal parts of at least that size, or one part if there are too few cores."""
    count = max(len(cores) // size, 1)
    return [cores[part * len(cores) // count:(part + 1) * len(cores) // count] for part in range(count)]


class Lanes:
    """The cores, in lanes of eight. A job has a lane or half a lane to itself, or shares one with other small jobs."""

    def __init__(self, cores):
        self.lanes = divide(sorted(cores), LANE_CORES)
        self.halves = [half for lane in self.lanes for half in divide(lane, HALF_LANE)]
        self.placed = []

    def room(self, cores):
        """How many of these cores are not promised to a job."""
        others = [job for job, theirs in self.placed if set(theirs) & set(cores)]
        return len(cores) - sum(job.cores if job.cores < HALF_LANE else len(cores) for job in others)

    def take(self, job):
        """Returns the job's cores, or none if it must wait. One that is too large for the machine gets all of it."""
        cores = max(self.halves if job.cores == HALF_LANE else self.lanes, key=self.room)
        wanted = min(job.cores, len(cores)) if job.cores < HALF_LANE else len(cores)
        if self.room(cores) < wanted:
            return []
        self.placed.append((job, cores))
        return cores

    def release(self, job):
        self.placed = [(other, cores) for other, cores in self.placed if other is not job]
