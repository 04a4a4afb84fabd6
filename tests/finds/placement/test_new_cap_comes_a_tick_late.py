"""N12. A backend that was added with a cap took phones at once, but its cap came into force only at the gate's next
tick, up to 0.1 s later. It kept all that it had taken by then."""

import sys
import time

import pytest
from resets_kit import address, addresses, server

CAP = 10
NEWCOMERS = range(1, 6)

# A thousand new phones a second, which stay.
SURGE = """
import os, resource, socket, sys, time
resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
phones, began = [], time.monotonic()
for number in range(8000):
    time.sleep(max(0, began + number / 1000 - time.monotonic()))
    phones.append(socket.socket(type=socket.SOCK_STREAM | socket.SOCK_NONBLOCK))
    phones[-1].connect_ex((os.environ["HOVER_VIP4"], int(os.environ["HOVER_PORT"])))
print(flush=True)
sys.stdin.read()
"""


@pytest.mark.parametrize("trigger", [True, False], ids=["trigger", "control"])
def test_a_newcomer_holds_no_more_than_its_cap(lab, trigger):
    """In the control the same commands meet drained backends that have their caps already."""
    lab = lab(backends=1, spare_backends=len(NEWCOMERS), serve=server())
    if not trigger:
        lab.hover("backend", "add", *addresses(*NEWCOMERS), "--max-connections", CAP, "--wait")
        lab.hover("backend", "drain", *addresses(*NEWCOMERS), "--wait")
    surge = lab.popen("phone", sys.executable, "-Sc", SURGE, stdin=-1)
    for index in NEWCOMERS:
        time.sleep(1.02)
        lab.hover("backend", "add", address(index), "--max-connections", CAP)
    surge.stdout.readline()
    held = [len(lab.sh(f"backend:{index}", "ss -Htn state established sport = $HOVER_PORT").splitlines())
            for index in NEWCOMERS]
    print("they hold", held)
    assert min(held) > 0
    assert max(held) <= CAP
