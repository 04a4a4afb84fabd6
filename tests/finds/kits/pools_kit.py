"""What the finds about pools and shares have in common. Run as a program, it is a backend's server or a crowd of
clients."""

import collections
import contextlib
import errno
import json
import os
import select
import socket
import subprocess
import sys
import time

PORT = 5222


def serve(folder, *ports):
    """Answers each line with the node's name. A line that starts with `note` gets no answer, as in syslog or Graphite.
    It closes a connection when the client has, or says `junk`. While `folder` has the file hang-up-NODE it closes each
    at once, and while it has stall-NODE it does nothing."""
    node, poller, held = os.environ["HOVER_NODE"], select.epoll(), {}
    listeners = {}
    for port in ports:
        listener = socket.create_server(("::", int(port)), family=socket.AF_INET6, dualstack_ipv6=True, backlog=4096)
        listeners[listener.fileno()] = listener
        poller.register(listener, select.EPOLLIN)
    while True:
        events = poller.poll(0.05)
        while os.path.exists(f"{folder}/stall-{node}"):
            time.sleep(0.01)
        for fd, _ in events:
            if fd in listeners:
                client = listeners[fd].accept()[0]
                if os.path.exists(f"{folder}/hang-up-{node}"):
                    client.close()
                    continue
                held[client.fileno()] = client
                poller.register(client, select.EPOLLIN)
                continue
            with contextlib.suppress(OSError):
                if (data := held[fd].recv(65536)) and data != b"junk\n":
                    if data.startswith(b"note"):
                        with open(f"{folder}/notes", "a") as notes:
                            print(time.monotonic(), node, file=notes)
                    elif data.endswith(b"\n"):
                        held[fd].send(node.encode() + b"\n")
                    continue
            held.pop(fd).close()


def dial(address, port=PORT, count=100, rate=200, patience_s=8, manner="ask", source=None, size=5):
    """Makes `count` calls on the kernel's TCP, and prints [when, seconds taken, outcome] for each.

    ask: sends a line, reads the answer and closes.  hold: the same, but stays until this program's input ends.
    note: sends a line that needs no answer, and closes.  check: connects and closes, as a TCP health check does."""
    family = socket.AF_INET6 if ":" in address else socket.AF_INET
    poller, waiting, kept, results, start, made = select.epoll(), {}, [], [], time.monotonic(), 0

    def finish(fd, outcome):
        client, began = waiting.pop(fd)
        poller.unregister(fd)
        results.append([began, time.monotonic() - began, outcome])
        kept.append(client) if manner == "hold" and outcome.startswith("backend") else client.close()

    while made < count or waiting:
        while made < count and time.monotonic() >= start + made / rate:
            client = socket.socket(family)
            client.setblocking(False)
            if source:
                client.bind((source, 0))
            client.connect_ex((address, port))
            waiting[client.fileno()] = client, time.monotonic()
            poller.register(client, select.EPOLLOUT)
            made += 1
        for fd, event in poller.poll(0.002):
            client = waiting[fd][0]
            try:
                if error := client.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR):
                    raise OSError(error, "")
                if not event & select.EPOLLOUT:
                    finish(fd, client.recv(100).decode().strip() or "closed")
                elif manner in ("note", "check"):
                    client.send(b"note\n" if manner == "note" else b"")
                    finish(fd, "sent")
                else:
                    client.send(b"x" * size + b"\n")
                    poller.modify(fd, select.EPOLLIN)
            except OSError as failure:
                finish(fd, errno.errorcode[failure.errno])
        while waiting and time.monotonic() > next(iter(waiting.values()))[1] + patience_s:
            finish(next(iter(waiting)), "unanswered")
    print(json.dumps(results), flush=True)
    if kept:
        sys.stdin.read()


if __name__ == "__main__":
    sys.exit(serve(*sys.argv[2:]) if sys.argv[1] == "serve" else dial(**json.loads(sys.argv[2])))

import pytest  # noqa: E402

from conftest import Lab, hover_lab  # noqa: E402

TRIGGER = pytest.mark.parametrize("trigger", [True, False], ids=["trigger", "control"])
ENGINE = os.environ.get("HOVER_ENGINE", "xdp")


class Fleet(Lab):
    def __init__(self, folder):
        super().__init__(folder)
        self.vip, self.vip6, self.spare_vip, self.spare_vip6 = self.sh(
            "phone", "echo $HOVER_VIP4 $HOVER_VIP6 $HOVER_SPARE_VIP4 $HOVER_SPARE_VIP6").split()

    def start_calls(self, node="phone", **how):
        return self.popen(node, sys.executable, "-S", __file__, "dial", json.dumps({"address": self.vip, **how}),
                          stdin=subprocess.PIPE)

    def calls(self, **how):
        return results(self.start_calls(**how))

    def ailments(self):
        """The reasons that the controller gives for each backend that does not serve."""
        return {one["address"]: one["why"] for one in self.hover("backend", "list")["backends"]
                if one["health"] != "up"}

    def metrics(self, *nodes, about):
        return [line for node in nodes
                for line in self.sh(node, "curl -s http://$HOVER_ADDRESS:6083/metrics", check=False).splitlines()
                if about in line and not line.startswith("#")]

    @contextlib.contextmanager
    def server_told(self, what, index):
        path = self.dir.parent / f"{what}-backend:{index}"
        path.touch()
        try:
            yield
        finally:
            path.unlink()

    def notes(self, since):
        """How many notes each server has read since that time."""
        lines = [line.split() for line in (self.dir.parent / "notes").read_text().splitlines()]
        return collections.Counter(node for when, node in lines if float(when) >= since)


def backend(index):
    return f"10.128.0.{index + 1}"


def results(process):
    return json.loads(process.stdout.readline())


def outcomes(calls):
    return collections.Counter(outcome for _, _, outcome in calls)


@contextlib.contextmanager
def fleet_of(tmp_path, *flags, balancers=3, backends=3, ports=(PORT,), engine=ENGINE):
    server = f"exec {sys.executable} -S {__file__} serve {tmp_path} {' '.join(map(str, ports))}"
    hover_lab("up", "--dir", tmp_path / "lab", "--balancers", balancers, "--backends", backends, "--engine", engine,
              "--serve", server, *flags)
    fleet = Lab(tmp_path / "lab")
    try:
        fleet = Fleet(tmp_path / "lab")
        yield fleet
    finally:
        for node in "phone", "phone-no-timestamps":
            fleet.exec(node, "ss", "-Kt", check=False)
        fleet.down()
