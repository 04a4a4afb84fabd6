"""N9, D4. A server's drain handler was down when a drain began. The gate was then cut off, and the drain was
called off. After that had been acknowledged, the gate posted the drain, on a word that had long lapsed."""

import sys
import time

import pytest
from conftest import BIN, eventually
from resets_kit import Phones, address, members, server
# It answers 503 until the first file exists. It notes each status in the second.
HOOK = """
import http.server, os, sys
class Hook(http.server.BaseHTTPRequestHandler):
    def do_POST(self):
        status = 204 if os.path.exists(sys.argv[1]) else 503
        with open(sys.argv[2], "a") as notes:
            print(status, self.rfile.read(int(self.headers["Content-Length"])).decode(), file=notes)
        self.send_response_only(status)
        self.end_headers()
http.server.HTTPServer(("127.0.0.1", 8080), Hook).serve_forever()
"""


@pytest.mark.parametrize("trigger", [True, False], ids=["trigger", "control"])
def test_the_server_is_not_told_of_a_drain_that_is_off(lab, tmp_path, trigger):
    lab, ready, notes = lab(backends=2, serve=server()), tmp_path / "ready", tmp_path / "notes"
    Phones(lab).dial(20)
    lab.popen("backend:0", sys.executable, "-Sc", HOOK, ready, notes)
    gate = lab.sh("backend:0", f"pgrep -af '^[^ ]*hover gate .*{address(0)} '").split()[2:]
    lab.do("kill", "gate:0")
    eventually(lambda: not lab.sh("backend:0", "ss -Huln sport = 6081"))
    lab.popen("backend:0", BIN / "hover", *gate, "--on-drain", "http://127.0.0.1:8080/drain")
    time.sleep(2)
    eventually(lambda: members(lab)[address(0)]["serving"])

    lab.hover("backend", "drain", address(0))
    eventually(notes.exists)
    if trigger:
        lab.do("partition", "backend:0", "from=control:all,balancer:all", "for_s=15")
    lab.hover("backend", "undrain", address(0))
    time.sleep(5)
    ready.touch()
    time.sleep(3)
    assert [line for line in notes.read_text().splitlines() if line.startswith("204")] == []
