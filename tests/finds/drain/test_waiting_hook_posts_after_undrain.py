"""N9. The accept queue of a server's drain handler is full when a drain begins, so the gate's SYN is dropped. The drain
is called off, and the gate hears of that at once. Trigger: the handler then catches up. The gate's SYN is repeated, and
it posts the drain. In the control the handler catches up 3 s later, when the gate has given that call up."""

import sys
import time

from conftest import BIN, eventually
from operator_kit import CASES
from resets_kit import address, members, server

# Its own call fills its queue, until the first file exists. It notes each request in the second.
HOOK = """
import os, socket, sys, time
listener = socket.create_server(("127.0.0.1", 8080), backlog=0)
socket.create_connection(listener.getsockname()).close()
while not os.path.exists(sys.argv[1]):
    time.sleep(0.01)
while True:
    with listener.accept()[0] as link, open(sys.argv[2], "ab") as notes:
        notes.write(link.recv(999))
"""


@CASES
def test_nothing_is_posted_once_the_undrain_has_succeeded(lab, tmp_path, trigger):
    lab, ready, notes = lab(backends=2, serve=server()), tmp_path / "ready", tmp_path / "notes"
    lab.popen("backend:0", sys.executable, "-Sc", HOOK, ready, notes)
    gate = lab.sh("backend:0", f"pgrep -af '^[^ ]*hover gate .*{lab.dir}.*'")
    gate = next(line.split()[2:] for line in gate.splitlines() if address(0) in line.split())
    lab.do("kill", "gate:0")
    eventually(lambda: not lab.sh("backend:0", "ss -Huln sport = 6081"))
    lab.popen("backend:0", BIN / "hover", *gate, "--on-drain", "http://127.0.0.1:8080/drain")
    time.sleep(2)
    eventually(lambda: members(lab)[address(0)]["serving"])

    lab.hover("backend", "drain", address(0))
    eventually(lambda: lab.sh("backend:0", "ss -Htn state syn-sent dport = 8080"))
    lab.hover("backend", "undrain", address(0))
    time.sleep(0 if trigger else 3)
    ready.touch()
    time.sleep(3)
    assert "POST" not in notes.read_text(), "BROKEN: the gate told the server of a drain that had been called off"
