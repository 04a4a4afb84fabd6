"""N25, B12. A backend crashes, and the operator removes it by force. The host boots, and calls the service. Nobody
polls a backend that has left, and a gate with no connections does not ask, so it goes on believing that it is in the
set. Every call is answered by the host's own server. In the control it is removed before the crash.
An orderly removal of an empty backend does the same with no fault. Its control forces the removal.

The lab's router takes no call from a backend, so one that goes to the fleet is not answered."""

import sys
import time

from calls_kit import TRIGGER, fleet  # noqa: F401

CALL = """
import contextlib, os, socket
with contextlib.suppress(TimeoutError):
    call = socket.create_connection((os.environ["HOVER_VIP4"], os.environ["HOVER_PORT"]), 0.5)
    call.sendall(b"hello\\n")
    print(call.recv(100).decode())
"""


@TRIGGER
def test_a_removed_backends_calls_do_not_reach_its_own_server(fleet, trigger):  # noqa: F811
    lab = fleet.lab
    if trigger:
        lab.do("kill", "backend:2")
    lab.hover("backend", "remove", "10.128.0.3", "--force")
    time.sleep(3)
    if not trigger:
        lab.do("kill", "backend:2")
    time.sleep(3)
    lab.do("start", "backend:2")
    time.sleep(10)
    answers = [lab.exec("backend:2", sys.executable, "-Sc", CALL).stdout.strip() for _ in range(3)]
    assert not any(answers), f"BROKEN: 10 s after the removed host booted, its calls were answered: {answers}"


@TRIGGER
def test_nor_do_they_after_an_orderly_removal(fleet, trigger):  # noqa: F811
    fleet.lab.hover("backend", "remove", "10.128.0.3", "--wait" if trigger else "--force")
    time.sleep(10)
    answer = fleet.lab.exec("backend:2", sys.executable, "-Sc", CALL).stdout.strip()
    assert not answer, f"BROKEN: 10 s after the host was removed, its call was answered: {answer}"


def test_a_host_that_is_up_learns_of_its_removal_at_once(fleet):  # noqa: F811
    fleet.lab.hover("backend", "remove", "10.128.0.3", "--wait")
    time.sleep(2)
    answer = fleet.lab.exec("backend:2", sys.executable, "-Sc", CALL).stdout.strip()
    assert not answer, f"BROKEN: 2 s after the host was removed, its call was answered: {answer}"
