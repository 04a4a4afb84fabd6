"""F8. Readers have asked for 32 lists of a million blocks when their controller is paused for 31 s. Each is told that
its time has run out. The lists must not be written after all, since readers that ask again would wait behind them, and
run out of time in their turn. In the control the readers have had their lists before the pause."""

import contextlib
import http.client
import signal
import time

import control_plane
import pytest
from limits_kit import TRIGGER

plane = control_plane.founded


@pytest.mark.apart
@TRIGGER
def test_answers_that_nobody_awaits_hold_up_no_reader(plane, trigger):
    for network in range(11, 31):
        prefixes = [f"{network}.0.{host >> 8}.{host & 255}" for host in range(50_000)]
        plane.insist("/v1/changes", {"op": "block", "prefixes": prefixes, "for_s": 3600})

    def ask(viewer, path="/v1/blocks?limit=1000000"):
        link = http.client.HTTPSConnection(plane.addresses[0], 6082, timeout=60, context=plane.tls,
                                           source_address=(f"{plane.network}.{100 + viewer}", 0))
        link.request("GET", path, headers={"Authorization": f"Bearer {plane.secret('viewer')}"})
        return link

    def seconds_for(link):
        began = time.monotonic()
        with contextlib.closing(link):
            answer = link.getresponse()
            assert answer.status == 200 and answer.read()
        return time.monotonic() - began

    one_list_s = seconds_for(ask(0))
    links = [ask(viewer) for viewer in [*range(8)] * 4]
    for link in links[:1 if trigger else None]:
        seconds_for(link)
    plane.signal(signal.SIGSTOP, 0)
    time.sleep(31)
    for link in links:
        link.close()
    plane.signal(signal.SIGCONT, 0)
    took_s = seconds_for(ask(8, "/v1/settings"))
    assert took_s < 1 + 5 * one_list_s, f"BROKEN: a reader waited {took_s:.1f} s, where a list takes {one_list_s:.1f} s"
