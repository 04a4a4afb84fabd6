"""Windhover keeps its promises in a trial, and the checker is able to say otherwise."""

import copy
import os
import shlex
import shutil
from collections import Counter

import pytest

from . import trial, verdict
from .checks import connections, strays
from .forgeries import FORGERIES, NEAR_MISSES
from .scripts import MANNERS

# The phones, taps and router alone would fill a small machine at the full load. The fleet and its faults stay the same.
LOAD = min(1, max(2, len(os.sched_getaffinity(0))) * 0.15)

# Without these a pass would say nothing.
EVIDENCE = ["calls during a drain", "closed at a deadline", "calls that sent after their backend's crash",
            "changes seen in force at a balancer", "shares judged", "balancers cut off", "connections explained",
            "drains waited for", "tries lost in long waits", "fake flows", "handshakes whose terms were compared",
            "late handshakes that were heard", "reset by its server", "reset by its phone", "reset by a deadline",
            "deadlines that passed without a quorum", "undrains that a gate could not hear", "ailments: freeze",
            "ailments: firewall", "ailments: block", "packets after a reboot, with a stamp",
            "calls to the second port when open", "calls to the second port when shut",
            "processes that ended", "messages sent to a gate that was down", "SYN-ACKs repeated to fake flows",
            "streams to their end: through a gate's outage", "streams to their end: on a reused port",
            "streams to their end: dragged", *(f"streams to their end: {manner}" for manner in MANNERS[:6]),
            *(f"kept to the end: {manner} IPv{version} {node}" for manner in ("busy", "silent") for version in (4, 6)
              for node in ("phone", "phone-no-timestamps"))]


@pytest.mark.alone
def test_every_promise_holds_and_every_forged_breach_is_caught(tmp_path):
    options = trial.parser().parse_args(["--load", str(LOAD), *shlex.split(os.environ.get("TRIAL", ""))])
    record = trial.run(tmp_path, options)
    breaches, seen = verdict.judge(record)
    print(options, verdict.summary(record, breaches, seen, stories=3), sep="\n")
    assert not list(breaches)
    assert [name for name in EVIDENCE if not seen[name]] == []

    assert set(FORGERIES) == set(verdict.CHECKS)
    for check, forge in [*FORGERIES.items(), *NEAR_MISSES]:
        forged = copy.copy(record)
        forged.stalls = []
        forge(forged)
        assert any(check(forged, seen.copy())), f"{check.__name__} missed {forge.__name__}"
    shutil.rmtree(record.folder)  # The captures take a gigabyte.


def test_plain_maglev_is_caught(tmp_path):
    record = trial.run(tmp_path, trial.parser().parse_args(["--rival", "maglev", "--seconds", "0", "--load", "0.2"]))
    for check in (connections.connections_stay, strays.no_other_kernel_gets_data, strays.crashes_leave_no_strays):
        assert any(check(record, Counter())), f"{check.__name__} passed plain Maglev"
    shutil.rmtree(record.folder)
