"""Shares out the machine's cores."""

from jobs import LANE_CORES


class Lanes:
    """The cores, in lanes of eight. A job runs only on its lanes, and shares one only as far as its cores go round."""

    def __init__(self, cores):
        cores = sorted(cores)
        count = max(len(cores) // LANE_CORES, 1)
        self.jobs = {tuple(cores[lane * len(cores) // count:(lane + 1) * len(cores) // count]): []
                     for lane in range(count)}

    def room(self, lane):
        return len(lane) - sum(job.cores if job.cores < LANE_CORES else len(lane) for job in self.jobs[lane])

    def take(self, job):
        """Returns the job's cores, or none if it must wait. One that is too large for the machine gets all of it."""
        wanted = min(max(int(job.cores // LANE_CORES), 1), len(self.jobs))
        fitting = [lane for lane in sorted(self.jobs, key=self.room, reverse=True)
                   if not self.jobs[lane] or (job.cores < LANE_CORES and job.cores <= self.room(lane))]
        if len(fitting) < wanted:
            return []
        for lane in fitting[:wanted]:
            self.jobs[lane].append(job)
        return [core for lane in fitting[:wanted] for core in lane]

    def release(self, job):
        for jobs in self.jobs.values():
            jobs[:] = [other for other in jobs if other is not job]
