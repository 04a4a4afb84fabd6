"""The pytest plugin that runs the jobs side by side, each as soon as there are cores for it."""

import os
from collections import deque
from multiprocessing.connection import wait

import pytest
import worker
from jobs import plan_jobs, write_costs
from lanes import Lanes
from xdp_dispatcher import fill_dispatcher

MANY_JOBS = 100  # A shorter run is not worth the seconds that it takes to fill the XDP dispatcher.


class CoreQueue:
    def __init__(self):
        self.lanes = Lanes(os.sched_getaffinity(0))
        self.running = {}
        self.finished = set()
        self.costs = {}

    def pytest_addoption(self, parser):
        parser.addoption("--write-costs", action="store_true", help="record what each test took in costs.txt")

    def pytest_runtestloop(self, session):
        config = session.config
        if config.option.collectonly or session.testsfailed:
            return None  # pytest's own loop deals with both, and runs nothing.
        waiting = deque(plan_jobs(session.items))
        if len(waiting) >= MANY_JOBS and os.geteuid() == 0:
            config.add_cleanup(fill_dispatcher().terminate)
        while waiting or self.running:
            while waiting and (cores := self.admit(waiting[0])):
                job = waiting.popleft()
                self.running[worker.start(job, cores, config._tmp_path_factory.mktemp("job"))] = job
            for pipe in wait(self.running):
                self.hear(pipe, config)
            if session.shouldfail:
                waiting.clear()
        if config.option.write_costs:
            write_costs(self.costs, config.rootpath)
        return True

    def admit(self, job):
        """Returns the job's cores, or none if it must wait."""
        return self.lanes.take(job) if all(map(job.can_run_beside, self.running.values())) else []

    def hear(self, pipe, config):
        news = pipe.recv()
        if isinstance(news, dict):
            report = config.hook.pytest_report_from_serializable(config=config, data=news)
            config.hook.pytest_runtest_logreport(report=report)
            if report.failed:  # The summary may be many minutes away.
                reasons = [line for line in report.longreprtext.splitlines() if line.startswith("E ")]
                print(f"\n{report.nodeid} failed", *reasons[:8], sep="\n", flush=True)
            if report.when == "teardown":
                self.finished.add(report.nodeid)
            return
        job = self.running.pop(pipe)
        pipe.close()
        self.lanes.release(job)
        self.costs[job.name] = news
        for item in job.items:
            if item.nodeid not in self.finished:
                lost = pytest.TestReport(item.nodeid, item.location, {}, "failed", "its process died or hung", "call")
                config.hook.pytest_runtest_logreport(report=lost)
