"""H5. The gate takes the URL of `--ready-check` apart, and sends another. Of a repeated parameter only the last is
left, so `?check=store&check=cache` never asks about the store, and a server whose store has failed goes on getting
phones. In the control the two are in the other order."""

import sys

from conftest import eventually
from gate_kit import TRIGGER, comes_true, fleet  # noqa: F401

# It fails a check of the store while the file exists, and prints what it is asked.
SERVER = """
import http.server, os, sys
class Ready(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        self.send_response(503 if "check=store" in self.path and os.path.exists(sys.argv[1]) else 200)
        self.end_headers()
    def log_message(self, *_):
        with open(sys.argv[2], "a") as asked:
            print(self.path, file=asked)
http.server.HTTPServer(("127.0.0.1", 8080), Ready).serve_forever()
"""


@TRIGGER
def test_a_ready_check_asks_for_the_url_that_it_was_given(fleet, trigger, tmp_path):  # noqa: F811
    site = fleet()
    url = "http://127.0.0.1:8080/ready?" + ("check=store&check=cache" if trigger else "check=cache&check=store")
    site.lab.popen("backend:0", sys.executable, "-Sc", SERVER, tmp_path / "failed", tmp_path / "asked")
    site.lab.do("kill", "gate:0")
    eventually(lambda: not site.sh("ss -Huln sport = 6081"))
    site.lab.popen("backend:0", "sh", "-c", f"exec {site.gate_command()} --ready-check '{url}' 2> {tmp_path}/log")
    eventually(lambda: (tmp_path / "asked").exists() and site.gate_metric(0, "accepting") == 1)

    (tmp_path / "failed").touch()
    stopped = comes_true(lambda: site.gate_metric(0, "accepting") == 0, 10)
    asked = set((tmp_path / "asked").read_text().split())
    assert stopped, f"BROKEN: {url} has answered 503 for 10 s, but the gate asks for {asked} and takes phones"
