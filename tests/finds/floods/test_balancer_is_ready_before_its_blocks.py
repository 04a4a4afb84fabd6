"""A restarted balancer waited only 0.5 s for its table of blocks, and then asked for traffic without it. Its process is
given a hundredth of a core here, as on a host that is very busy."""

import random
import signal
import threading
import time
from ipaddress import IPv4Address

from conftest import eventually
from operator_kit import Plane

PREFIXES = 600_000


def starve(process, until):
    while not until.is_set():
        process.send_signal(signal.SIGSTOP)
        time.sleep(0.099)
        process.send_signal(signal.SIGCONT)
        time.sleep(0.001)


def test_it_is_ready_only_once_its_blocks_are_in_force(tmp_path):
    def has(metrics, name, value):
        return f"\nhover_balancer_{name} {value}\n" in metrics

    def once_ready():
        metrics = plane.metrics(plane.balancers[0])
        return has(metrics, "ready", 1) and metrics

    with Plane(tmp_path) as plane:
        plane.bootstrap()
        plane.start_balancers()
        plane.change("add", plane.backends(1))
        first = IPv4Address("10.0.0.0")
        numbers = random.Random(1).sample(range(2**24), PREFIXES)
        (tmp_path / "feed").write_text("".join(f"{first + number}\n" for number in numbers))
        plane.hover("block", "add", "--file", tmp_path / "feed", "--for-s", "600")
        eventually(lambda: has(once_ready() or "", "blocked_prefixes", PREFIXES))
        plane.stop("balancer0")
        plane.start_balancers()
        done = threading.Event()
        starver = threading.Thread(target=starve, args=(plane.processes["balancer0"], done))
        starver.start()
        try:
            metrics = eventually(once_ready, 60)
        finally:
            done.set()
            starver.join()
        assert has(metrics, "blocked_prefixes", PREFIXES), "BROKEN: it is ready, and blocks nothing"
