"""Drains that are spread out, the drain hook and rebalances, as real phones and servers see them."""

import json
import sys
import time
from collections import Counter
from pathlib import Path

import pytest
from conftest import BIN, eventually

HERE = Path(__file__).parent


class Site:
    """All the phones start on backend 0, and then the other backends are added."""

    def __init__(self, lab, phones, backends=2):
        self.lab = lab(backends=1, spare_backends=backends - 1, serve=f"exec {sys.executable} {HERE}/line_server.py")
        self.phones = self.lab.popen("phone", sys.executable, HERE / "redialling_phones.py", stdin=-1)
        self.first, *others = (self.lab.address(f"backend:{index}") for index in range(backends))
        self.tell(f"dial {phones}")
        self.lab.hover("backend", "add", *others, "--wait")

    def tell(self, command="report"):
        print(command, file=self.phones.stdin, flush=True)
        return json.loads(self.phones.stdout.readline())

    def resets(self):
        return self.tell()["resets"]

    def load(self):
        return Counter(self.tell()["servers"])

    def closes_nothing_after(self, moment):
        """The phones are allowed half a second to notice a reset."""
        time.sleep(max(0, moment + 1.5 - time.monotonic()))
        return self.resets()[-1][0] < moment + 0.5


def test_a_spread_drain_closes_the_longest_silent_first_and_an_undrain_stops_it(lab):
    site = Site(lab, 400)
    site.tell("speak")
    asked = time.monotonic()
    site.lab.hover("backend", "drain", site.first, "--deadline-s", "21", "--spread-s", "20")
    eventually(lambda: len(site.resets()) >= 40)
    site.lab.hover("backend", "undrain", site.first)
    assert site.closes_nothing_after(time.monotonic())
    assert site.resets()[0][0] > asked + 1
    assert all(phone % 2 == 0 for _, phone in site.resets())

    site.lab.hover("backend", "drain", site.first, "--deadline-s", "3", "--spread-s", "3", "--wait")
    eventually(lambda: site.load() == {"backend:1": 400})


def test_a_rebalance_evens_out_the_load_and_ends(lab):
    site = Site(lab, 600, backends=3)
    asked = time.monotonic()
    answer = site.lab.hover("rebalance", "--rate", "150")
    resets = site.resets()
    assert answer["state"] == "even" and answer["closed"] == len(resets)
    assert max(site.load().values()) <= 210
    assert all(number <= 1 + 150 * (at - asked) for number, (at, _) in enumerate(resets))
    assert site.lab.hover("rebalance", "--rate", "150")["closed"] == 0


@pytest.mark.parametrize("lost", ["command", "quorum"])
def test_a_rebalance_stops_by_itself(lab, lost):
    site = Site(lab, 600)
    command = site.lab.popen("operator", "sh", "-c", "echo $$; exec hover rebalance --rate 20")
    process = command.stdout.readline()
    eventually(lambda: len(site.resets()) >= 10)
    if lost == "command":
        site.lab.sh("operator", f"kill -9 {process}")
    else:
        site.lab.do("kill", "control:1")
        site.lab.do("kill", "control:2")
    assert site.closes_nothing_after(time.monotonic() + 3)
    assert command.wait(20) != 0
    assert site.load()["backend:0"] > 400


# It refuses the first request, and notes each.
HOOK = """
import http.server, os, sys
class Hook(http.server.BaseHTTPRequestHandler):
    def do_POST(self):
        self.send_response(204 if os.path.exists(sys.argv[1]) else 503)
        with open(sys.argv[1], "a") as notes:
            print(self.path, self.rfile.read(int(self.headers["Content-Length"])).decode(), file=notes)
        self.end_headers()
http.server.HTTPServer(("127.0.0.1", 8080), Hook).serve_forever()
"""


def test_the_hook_is_told_of_each_drain_until_it_agrees(lab, tmp_path):
    site, notes = Site(lab, 10), tmp_path / "notes"
    site.lab.popen("backend:0", sys.executable, "-Sc", HOOK, notes)
    gate = site.lab.sh("backend:0", f"pgrep -af '^[^ ]*hover gate .*{site.first} '").split()[2:]
    site.lab.do("kill", "gate:0")
    eventually(lambda: not site.lab.sh("backend:0", "ss -Huln sport = 6081"))
    refused = site.lab.exec("backend:0", BIN / "hover", *gate, "--on-drain", "tcp://127.0.0.1:8080", check=False)
    assert refused.returncode != 0 and "--on-drain" in refused.stderr
    site.lab.popen("backend:0", BIN / "hover", *gate, "--on-drain", "http://127.0.0.1:8080/bye?now=1")

    def told():
        return notes.read_text().splitlines() if notes.exists() else []

    site.lab.hover("backend", "drain", site.first, "--deadline-s", "600", "--spread-s", "60")
    eventually(lambda: len(told()) == 2)
    time.sleep(1.5)
    path, body = told()[-1].split()
    assert len(told()) == 2 and path == "/bye?now=1"
    assert json.loads(body) == {"backend": site.first, "deadline_in_s": pytest.approx(585, abs=15), "spread_s": 60}
    site.lab.hover("backend", "undrain", site.first)
    site.lab.hover("backend", "remove", site.first)
    eventually(lambda: len(told()) == 3)
    assert not site.resets()
