"""D4, commands.md: every change is "safe to repeat". A drain's request is held up on its way, and the command says that
"it is safe to run this again". The operator does, deploys, and undrains. Trigger: the first request then arrives, and
drains the backend again. In the control it is lost.
"""

import os
import socket
import subprocess
import threading
import time
from contextlib import suppress

from control_plane import HOVER
from operator_kit import CASES, Plane


def copy(source, target, mended=None):
    """With `mended`, all that follows TLS's first message waits for that."""
    with suppress(OSError):
        while data := source.recv(65536):
            target.sendall(data)
            if mended:
                mended.wait(60)


def relay(listener, controller, mended):
    """The command's first connection is a read, and its second the change."""
    for held in None, mended:
        near, far = listener.accept()[0], socket.create_connection((controller, 6082))
        threading.Thread(target=copy, args=(near, far, held), daemon=True).start()
        threading.Thread(target=copy, args=(far, near), daemon=True).start()


@CASES
def test_an_undrain_outlasts_the_first_try_of_the_drain_before_it(tmp_path, monkeypatch, trigger):
    with Plane(tmp_path) as plane, socket.create_server(("127.0.0.1", 0)) as listener:
        plane.bootstrap()
        address, *_ = backends = plane.backends(3)
        plane.change("add", backends)
        mended = threading.Event()
        threading.Thread(target=relay, args=(listener, plane.addresses[0], mended), daemon=True).start()
        with monkeypatch.context() as patch:
            patch.setenv("HOVER_API", f"127.0.0.1:{listener.getsockname()[1]}")
            assert plane.cli("backend", "drain", address).returncode == 1

        plane.hover("backend", "drain", address)
        plane.hover("backend", "undrain", address)
        if trigger:
            mended.set()
        time.sleep(2)
        assert plane.members()[address]["state"] == "active", f"BROKEN: it drains again. The log: {plane.log()}"


def test_an_undrain_outlasts_a_drain_whose_command_was_killed(tmp_path):
    """The drain's request arrives while its sender's patience still lasts."""
    with Plane(tmp_path) as plane, socket.create_server(("127.0.0.1", 0)) as listener:
        plane.bootstrap()
        address, *_ = backends = plane.backends(3)
        plane.change("add", backends)
        time.sleep(3.1)  # Until then an `add` of a silent gate could wait, and use up that patience.
        mended = threading.Event()
        relaying = threading.Thread(target=relay, args=(listener, plane.addresses[0], mended), daemon=True)
        relaying.start()
        command = subprocess.Popen([HOVER, "backend", "drain", address, "--config", tmp_path / "fleet.toml"],
                                   env={**os.environ, "HOVER_API": f"127.0.0.1:{listener.getsockname()[1]}"})
        relaying.join(30)
        time.sleep(0.5)
        command.kill()
        command.wait()

        plane.change("add", [address])
        mended.set()
        time.sleep(2)
        assert plane.members()[address]["state"] == "active", f"BROKEN: it drains. The log: {plane.log()}"
