"""The pytest plugin that runs the jobs side by side, each as soon as there are cores for it."""

import os
import time
from multiprocessing.connection import wait
from pathlib import Path

import pytest
import worker
from costs import write_costs
from jobs import plan_jobs
from lanes import Lanes
from xdp_dispatcher import fill_dispatcher

MANY_JOBS = 100  # A shorter run is not worth the seconds that it takes to fill the XDP dispatcher.


def show_failure(report, terminal):
    """pytest's summary may be many minutes away."""
    terminal.line()
    terminal.sep("!", f"FAILED {report.nodeid}", red=True)
    report.toterminal(terminal)
    for title, text in report.sections:
        terminal.sep("-", title)
        terminal.line(text)
    terminal.sep("!", "end of that failure", red=True)
    terminal.flush()


class CoreQueue:
    def __init__(self):
        self.lanes = Lanes(os.sched_getaffinity(0))
        self.running = {}
        self.finished = set()
        self.costs = {}
        self.began = time.monotonic()

    def pytest_addoption(self, parser):
        parser.addoption("--quick", action="store_true", help="run only the tests of `make test`")
        parser.addoption("--write-costs", action="store_true", help="record what each job took in costs.txt")
        parser.addoption("--timeline", type=Path, default=os.devnull,
                         help="list there each job's start, cores, seconds, seconds of CPU and name, as it ends")

    @pytest.hookimpl(trylast=True)
    def pytest_collection_modifyitems(self, config, items):
        if config.option.quick:
            quick = {item for job in plan_jobs(items) if job.is_quick for item in job.items}
            config.hook.pytest_deselected(items=[item for item in items if item not in quick])
            items[:] = [item for item in items if item in quick]

    def pytest_runtestloop(self, session):
        config = session.config
        if config.option.collectonly or session.testsfailed:
            return None  # pytest's own loop deals with both, and runs nothing.
        waiting = plan_jobs(session.items)
        if len(waiting) >= MANY_JOBS and os.geteuid() == 0:
            config.add_cleanup(fill_dispatcher().terminate)
        config.option.timeline.write_text("")
        while waiting or self.running:
            for job, cores in self.admit(waiting):
                self.running[worker.start(job, cores, config._tmp_path_factory.mktemp("job"))] = job
            for pipe in wait(self.running):
                news = pipe.recv()
                if isinstance(news, dict):
                    self.log(config.hook.pytest_report_from_serializable(config=config, data=news), config)
                else:
                    self.end_job(pipe, news, config)
            if session.shouldfail:
                waiting.clear()
        if config.option.write_costs:
            write_costs(self.costs, config.rootpath)
        return True

    def admit(self, waiting):
        """Takes the jobs that can start now from the list, and yields each with its cores."""
        for is_background in False, True:
            for job in [job for job in waiting if job.is_background == is_background]:
                if all(map(job.can_run_beside, self.lanes.placed)):
                    if not (cores := self.lanes.take(job)):
                        break  # If smaller jobs passed it, it might never get its cores.
                    waiting.remove(job)
                    yield job, cores

    def log(self, report, config):
        config.hook.pytest_runtest_logreport(report=report)
        if report.failed:
            show_failure(report, config.get_terminal_writer())
        if report.when == "teardown":
            self.finished.add(report.nodeid)

    def end_job(self, pipe, cost, config):
        job = self.running.pop(pipe)
        pipe.close()
        cores = self.lanes.release(job)
        self.costs[job.name] = cost
        with config.option.timeline.open("a") as timeline:
            start = time.monotonic() - self.began - cost.seconds
            print(*(f"{each:.1f}" for each in (start, cores, *cost)), job.name, file=timeline)
        for item in job.items:
            if item.nodeid not in self.finished:
                lost = pytest.TestReport(item.nodeid, item.location, {}, "failed", "its process died or hung", "call")
                self.log(lost, config)
