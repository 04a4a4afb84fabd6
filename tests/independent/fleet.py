"""The lab and the operator's commands, with everything that was asked and answered written to a diary."""

import json
import os
import shlex
import subprocess
import sys
import time
from contextlib import contextmanager
from pathlib import Path

from .diary import Diary, now

HERE = Path(__file__).resolve().parent
LAB = Path(os.environ.get("HOVER_BIN", HERE.parents[1] / "build/bin")) / "hover-lab"

BALANCERS, SPARE_BALANCER = 4, 4
BACKENDS, SPARE_BACKEND = 8, 8
BALANCER_NAMES = [f"balancer:{index}" for index in range(SPARE_BALANCER + 1)]
BACKEND_NAMES = [f"backend:{index}" for index in range(SPARE_BACKEND + 1)]
ALL_BALANCERS, ALL_BACKENDS, CONTROLLERS = f"balancer:0-{SPARE_BALANCER}", f"backend:0-{SPARE_BACKEND}", "control:0-2"
WEIGHTS = (1, 2)
DRAIN_DEADLINE_S = 8
PATIENCE_S = 120
SECOND_PORT = 5223
NETWORKS, ROUTER_ADDRESS = {"backend": "10.128.0", "balancer": "10.0.16", "control": "10.0.1"}, "10.0.8.1"


def address_of(node):
    kind, index = node.split(":")
    return f"{NETWORKS[kind]}.{int(index) + 1}"


def node_at(address):
    network, _, number = address.rpartition(".")
    return next(f"{kind}:{int(number) - 1}" for kind in NETWORKS if NETWORKS[kind] == network)


def program(module, *arguments):
    return ["env", f"PYTHONPATH={HERE.parent}", sys.executable, "-m", f"{HERE.name}.{module}", *map(str, arguments)]


def is_made(done):
    """Whether a change succeeded. The spare balancer is killed for good, so a dead gate's drain may blame it alone."""
    if done.returncode == 1 and "may still take new connections" in done.stderr:
        return json.loads(done.stdout)["balancers_behind"] == [address_of(f"balancer:{SPARE_BALANCER}")]
    return done.returncode == 0


def persist(attempt, what):
    """Returns the first true value of `attempt()`."""
    deadline = now() + PATIENCE_S
    while not (value := attempt()):
        assert now() < deadline, f"gave up after {PATIENCE_S} s: {what}"
        time.sleep(0.2)
    return value


class Fleet:
    """One lab. Any thread may use it."""

    def __init__(self, folder, drain_patience_s):
        self.longest_drain_s = DRAIN_DEADLINE_S + drain_patience_s
        self.dir, self.diaries = folder / "lab", folder / "diaries"
        self.diaries.mkdir(parents=True)
        self.diary = Diary(self.diaries / "operator.jsonl")
        self.chat_phones = []
        self.nodes = {*BALANCER_NAMES, *BACKEND_NAMES}  # Those that this machine holds.

    def command(self, verb, *words):
        return [str(word) for word in (LAB, verb, "--dir", self.dir, *words)]

    def lab(self, verb, *words):
        done = subprocess.run(self.command(verb, *words), capture_output=True, text=True, timeout=2 * PATIENCE_S)
        assert done.returncode == 0, f"hover-lab {verb} {words}: {done.stdout}{done.stderr}"

    def up(self, *flags):
        self.lab("up", "--balancers", BALANCERS, "--spare-balancers", 1, "--backends", BACKENDS, "--spare-backends", 1,
                 "--weights", ",".join(map(str, WEIGHTS)), "--drain-deadline-s", DRAIN_DEADLINE_S,
                 "--serve", "exec " + shlex.join(program("server", self.diaries)), *flags)

    def start(self, node, module, *arguments):
        words = self.command("exec", node, "--", *program(module, self.diaries, *arguments))
        return subprocess.Popen(words, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)

    def do(self, *words, **keys):
        self.lab("do", *words, *(f"{key.rstrip('_')}={value}" for key, value in keys.items()))

    @contextmanager
    def fault(self, action, target, **keys):
        """Makes a fault, which is on record as lasting until the block ends."""
        began = now()
        self.do(action, *([target] if target else []), **keys)
        in_force = now()
        try:
            yield keys
        finally:
            self.diary.write("fault", in_force, now(), action, target, keys, at=began)

    def outage(self, action, target, seconds, disk="kept"):
        with self.fault(action, target) as keys:
            time.sleep(seconds)
            keys.update(disk=disk, back=now())
            self.do("start", target, disk=disk)

    def spell(self, action, target, seconds, **keys):
        with self.fault(action, target, for_s=round(seconds, 2), **keys):
            time.sleep(seconds)

    def shell(self, node, script):
        return subprocess.run(self.command("exec", node, "--", "sh", "-ec", script), capture_output=True, text=True,
                              check=True).stdout

    @contextmanager
    def mishap(self, action, target, node, cause, cure):
        """A fault that the lab does not offer, made and undone by scripts on one of its nodes."""
        began, keys = now(), {}
        self.shell(node, cause)
        in_force = now()
        try:
            yield keys
        finally:
            keys["back"] = now()
            self.shell(node, cure)
            self.diary.write("fault", in_force, now(), action, target, keys, at=began)

    def order_phones(self, order):
        for each in self.chat_phones:
            os.write(each.stdin.fileno(), f"{order}\n".encode())

    def configure(self, flag, value):
        asked = now()
        answer = persist(lambda: self.hover("settings", flag, value), f"settings {flag}")
        self.diary.write("configured", now(), flag, value, answer["version"]["counter"], at=asked)

    def attempt(self, *words, timeout=PATIENCE_S):
        """The token comes from the fleet's folder, which may hold another machine's keys."""
        done = subprocess.run(self.command("exec", "operator", "--", "env", "--unset=HOVER_TOKEN", "timeout", timeout,
                                           "hover", *words, "--json"), capture_output=True, text=True)
        if done.returncode:
            self.diary.write("refused", words, done.stderr[-300:])
        return done

    def hover(self, *words):
        """Returns the command's answer, or None if it failed."""
        done = self.attempt(*words)
        return None if done.returncode else json.loads(done.stdout)

    def change(self, op, backend, *extra):
        asked = now()

        def ask():
            done = self.attempt("backend", op, address_of(backend), *extra)
            return json.loads(done.stdout) if is_made(done) else None

        answer = persist(ask, f"{op} {backend}")
        self.diary.write("change", now(), op, backend, extra, answer, at=asked)

    def wait_until_empty(self, op, backend):
        """The command gives up after 5 s without a quorum, and says to run it again. Any other failure stands."""
        deadline = now() + self.longest_drain_s
        while True:
            done = self.attempt("backend", op, address_of(backend), "--wait", timeout=max(0.1, deadline - now()))
            if done.returncode != 1 or "no controller gave an answer" not in done.stderr or now() > deadline:
                return self.diary.write("waited", backend, is_made(done))

    def settle(self):
        """Waits for all three controllers to have a quorum, and records the set that they list."""
        def whole():
            asked, status = now(), self.hover("status")
            if status and not status["stale"] and all(each["up"] and each["ready"] for each in status["controllers"]):
                self.diary.write("listed", now(), status["backends"], status["settings"], at=asked)
                return status
        return persist(whole, "three ready controllers")
