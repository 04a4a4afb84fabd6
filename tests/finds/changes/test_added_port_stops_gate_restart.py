"""C3, P9, I7. `hover settings` adds a port on which one backend's server listens with Multipath TCP, as Go's do. Its
gate goes on serving the first port. Trigger: the gate restarts. If it refused to, phones without stamps would hang on
the first port when they move. In the control the second port's listener is plain.
"""

import sys
import time

from conftest import eventually
from operator_kit import CASES, Fleet, Phones, served

LISTENER = """
import signal, socket, sys
listener = socket.socket(socket.AF_INET6, socket.SOCK_STREAM, int(sys.argv[1]))
listener.bind(("::", 8883))
listener.listen()
print(flush=True)
signal.pause()
"""
CALLER = "import os, socket; socket.create_connection((os.environ['HOVER_VIP4'], 8883), 1)"


@CASES
def test_a_gate_that_was_serving_starts_again(lab, tmp_path, trigger):
    fleet = Fleet(lab, tmp_path)
    phones = Phones(fleet.lab, "phone-no-timestamps", patience_s=10)
    assert served(phones.dial(60)) == 60
    fleet.lab.sh("backend:0", "sysctl net.mptcp.enabled=1")
    fleet.lab.popen("backend:0", sys.executable, "-c", LISTENER, "262" if trigger else "6").stdout.readline()
    fleet.lab.hover("settings", "--add-ports", "8883")
    eventually(lambda: fleet.lab.exec("phone", sys.executable, "-c", CALLER, check=False).returncode == 0)
    time.sleep(1)
    assert "backend:0" in Phones(fleet.lab).dial(40)

    fleet.lab.do("stop", "gate:0")
    fleet.lab.do("start", "gate:0", check=False)
    time.sleep(3)
    fleet.lab.do("rehash")
    answers = phones.ask()
    assert served(answers) == 60, f"BROKEN: after the gate's restart, established phones got {answers}"
