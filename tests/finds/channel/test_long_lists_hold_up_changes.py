"""F8: callers with read tokens cannot hold up those with write tokens. A million prefixes are blocked, and a read token
at eight addresses keeps asking for the whole list. Two threads write all of a controller's answers, in order of
arrival, so the operator's wait behind 32 such lists, and `hover backend drain` gives up. The readers and the operator
use one controller, so that the test needs only two busy cores. In the control the same readers ask for the settings."""

import collections
import contextlib
import http.client
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import control_plane
import pytest
from control_plane import backend
from limits_kit import TRIGGER

plane = control_plane.founded


@pytest.mark.apart
@TRIGGER
def test_readers_of_a_long_list_do_not_keep_the_operator_out(plane, trigger, monkeypatch):
    plane.change("add", [backend(0), backend(1)])
    for network in range(11, 31):
        prefixes = [f"{network}.0.{host >> 8}.{host & 255}" for host in range(50_000)]
        plane.insist("/v1/changes", {"op": "block", "prefixes": prefixes, "for_s": 3600})
    path = "/v1/blocks?limit=1000000" if trigger else "/v1/settings"
    over, statuses = threading.Event(), collections.Counter()

    def read(viewer):
        while not over.wait(0.2):
            link = http.client.HTTPSConnection(plane.addresses[0], 6082, timeout=40, context=plane.tls,
                                               source_address=(f"{plane.network}.{100 + viewer}", 0))
            with contextlib.closing(link), contextlib.suppress(OSError, http.client.HTTPException):
                link.request("GET", path, headers={"Authorization": f"Bearer {plane.secret('viewer')}"})
                answer = link.getresponse()
                answer.read()
                statuses[answer.status] += 1

    monkeypatch.setenv("HOVER_API", plane.addresses[0])
    failure = None
    with ThreadPoolExecutor(32) as pool:
        try:
            pool.map(read, [*range(8)] * 4)
            time.sleep(2)
            plane.hover("backend", "drain", backend(0))
        except subprocess.CalledProcessError as error:
            failure = error.stderr[:60]
        finally:
            over.set()
    assert set(statuses) == {200}
    assert failure is None, f"BROKEN: behind 32 readers, a drain failed: {failure}"
