"""Shares out the machine's cores."""

from jobs import FREE_LANES, HALF_LANE, LANE_CORES

BACKGROUND_SHARE = 0.25  # Of a full lane's cores. Its tests leave nearly half of them idle.


def divide(cores, size):
    """Equal parts of at least that size, or one part if there are too few cores."""
    count = max(len(cores) // size, 1)
    return [cores[part * len(cores) // count:(part + 1) * len(cores) // count] for part in range(count)]


def share(job, cores):
    """How many of these cores a job takes if it runs there. One that is too large for them takes them all."""
    return min(job.cores, len(cores)) if job.cores < HALF_LANE else len(cores)


class Lanes:
    """The cores, in lanes of eight. A job has whole lanes or half of one to itself, or shares one with small jobs."""

    def __init__(self, cores):
        self.lanes = divide(sorted(cores), LANE_CORES)
        self.halves = [half for lane in self.lanes for half in divide(lane, HALF_LANE)]
        self.placed = {}

    def jobs_on(self, cores):
        return [job for job, theirs in self.placed.items() if set(theirs) & set(cores)]

    def room(self, cores):
        """How many of these cores are not promised to a job."""
        return len(cores) - sum(share(job, cores) for job in self.jobs_on(cores))

    def background_room(self, lane):
        """How many more background jobs may run there: none beside a job that has cores of its own."""
        jobs = self.jobs_on(lane)
        if any(job.cores >= HALF_LANE for job in jobs):
            return 0
        return int(self.room(lane) + max(len(lane) * BACKGROUND_SHARE, 1)) - sum(job.is_background for job in jobs)

    def take(self, job):
        """Returns the job's cores, or none if it must wait."""
        if job.is_background:
            cores = max(self.lanes, key=self.background_room)
            if self.background_room(cores) <= 0:
                return []
        elif job.cores == FREE_LANES:
            cores = [core for lane in self.lanes if self.room(lane) == len(lane) for core in lane]
        else:
            cores = max(self.halves if job.cores == HALF_LANE else self.lanes, key=self.room)
        if not cores or self.room(cores) < share(job, cores):
            return []
        self.placed[job] = cores
        return cores

    def release(self, job):
        """Returns how many cores it had."""
        return share(job, self.placed.pop(job))
