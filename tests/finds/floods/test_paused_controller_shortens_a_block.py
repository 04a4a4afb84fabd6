"""N32. All clocks are right. A controller that is taking changes is paused for 7 s, and a block of 5 s is sent to it
just before it wakes. Trigger: the pause. Its peers' reports have waited in its sockets, and it takes their clocks for
fresh, so the fleet's time is behind by the pause. The block is acknowledged, and has already expired. The control does
not pause it."""

import json
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from plane_kit import CASES, fleet


@CASES
def test_a_block_lasts_as_long_as_was_asked(tmp_path, trigger):
    with fleet(tmp_path) as plane, ThreadPoolExecutor() as pool:
        plane.must("backend", "add", *plane.backends(1))
        done = threading.Event()

        def write():
            for _ in range(100_000):
                if not done.is_set():
                    plane.ask(0, "/v1/changes", {"op": "weight", "backends": plane.backends(1), "weight": 2},
                              timeout=15)

        for _ in range(3):
            pool.submit(write)
        try:
            for turn in range(1, 9):
                prefix, link = f"203.0.113.{turn}", plane.connect(0, 15)
                plane.ask(0, "/v1/settings", connection=link)
                time.sleep(0.5)
                if trigger:
                    plane.signal(signal.SIGSTOP, 0)
                    time.sleep(7)
                sent = time.monotonic()
                link.request("POST", "/v1/changes", json.dumps({"op": "block", "prefixes": [prefix], "for_s": 5}),
                             {"Authorization": f"Bearer {plane.token}"})
                plane.signal(signal.SIGCONT, 0)
                status = link.getresponse().status
                listed = plane.read(f"/v1/blocks?prefix={prefix}", nodes=[1])["count"]
                age = time.monotonic() - sent
                if is_lost := status == 200 and not listed and age < 3:
                    break
        finally:
            done.set()
        assert not is_lost, f"BROKEN: at pause {turn}, a block of 5 s was gone {age:.2f} s after it was sent"
