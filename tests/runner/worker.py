"""Runs one job in a copy of pytest's process, and sends its reports back."""

import contextlib
import ctypes
import faulthandler
import multiprocessing
import os
import time

from costs import Cost

PR_SET_CHILD_SUBREAPER = 36
PATIENCE_S = 3000
WIDE_PATIENCE_S = 7200  # A whole build may have only two cores.
FORK = multiprocessing.get_context("fork")


class Messenger:
    """Takes the terminal's place in a worker."""

    def __init__(self, config, pipe):
        self.config = config
        self.pipe = pipe
        self._tw = config.get_terminal_writer()  # pytest asks the terminal how to lay out a failed comparison.

    def pytest_runtest_logreport(self, report):
        self.pipe.send(self.config.hook.pytest_report_to_serializable(config=self.config, report=report))


def run_tests(job, folder, pipe):
    config = job.items[0].config
    messenger = Messenger(config, pipe)
    config.pluginmanager.unregister(name="terminalreporter")
    config.pluginmanager.register(messenger, "terminalreporter")
    # The files that catch the output, and the folder for `tmp_path`, must not be those of the other workers.
    capture = config.pluginmanager.get_plugin("capturemanager")
    capture.stop_global_capturing()
    patience_s = WIDE_PATIENCE_S if "wide" in job.marks else PATIENCE_S
    faulthandler.dump_traceback_later(patience_s, exit=True, file=os.dup(2))
    capture.start_global_capturing()
    config._tmp_path_factory._basetemp = folder
    try:
        for item, following in zip(job.items, [*job.items[1:], None]):
            config.hook.pytest_runtest_protocol(item=item, nextitem=following)
    except KeyboardInterrupt:
        item.session._setupstate.teardown_exact(None)  # This takes the test's labs down.


def supervise(job, cores, folder, pipe):
    """A lab detaches from the test that starts it. This process adopts it, and so learns how much CPU it took."""
    os.sched_setaffinity(0, cores)
    if job.is_background:
        os.sched_setscheduler(0, os.SCHED_IDLE, os.sched_param(0))
    ctypes.CDLL(None).prctl(PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0)
    began = time.monotonic()
    tests = FORK.Process(target=run_tests, args=(job, folder, pipe))
    tests.start()
    while os.wait()[0] != tests.pid:
        pass
    with contextlib.suppress(ChildProcessError):
        for _ in range(100):  # A lab that has been taken down may need a moment more to exit.
            os.waitpid(-1, os.WNOHANG)
            time.sleep(0.01)
    used = os.times()
    pipe.send(Cost(time.monotonic() - began, used.children_user + used.children_system))


def start(job, cores, folder):
    """Returns a pipe that gives each of pytest's reports as a dict, and at last the job's Cost."""
    ours, theirs = FORK.Pipe(duplex=False)
    FORK.Process(target=supervise, args=(job, cores, folder, theirs)).start()
    theirs.close()
    return ours
