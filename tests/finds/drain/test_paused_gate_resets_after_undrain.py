"""D4 and C1. A drain's deadline has just passed, and the gate is resetting its phones, a batch at each tick. Its
process is paused, `hover backend undrain` succeeds, and the process goes on. It has checked the quorum's word only
before the batch, so it resets the rest of that on a backend that is active again."""

import os
import signal
import time
from pathlib import Path

from record_kit import TRIGGER, many_phones, small_fleet, wait_for_all  # noqa: F401

RST = 4
TRIES = 4  # The pause may fall between two batches.


def gate_process(wire):
    """The id of backend 0's gate."""
    marker = f"{wire.lab.dir}/disks".encode()
    for path in Path("/proc").glob("[0-9]*/cmdline"):
        try:
            words = path.read_bytes().split(b"\0")
        except OSError:
            continue
        if b"gate" in words and any(word.startswith(marker) and word.endswith(b"/gate:0") for word in words):
            return int(path.parent.name)
    raise AssertionError("no such gate")


def await_batch(tap):
    """Returns at the first reset after a gap."""
    tap.settimeout(20)
    heard_at = None
    while True:
        packet = tap.recv(100)
        if packet[0] >> 4 == 4 and packet[33] & RST:
            if heard_at and time.monotonic() - heard_at > 0.005:
                return
            heard_at = time.monotonic()


@TRIGGER
def test_a_gate_that_was_paused_resets_nobody_after_an_undrain(small_fleet, trigger):  # noqa: F811
    wire, gate = small_fleet, gate_process(small_fleet)
    for _ in range(TRIES if trigger else 1):
        wire.activate(0)
        phones = wire.dial(many_phones(wire, 2000))
        wire.activate(0, 1)
        with wire.new_tap("phone") as tap:
            wire.lab.hover("backend", "drain", "10.128.0.1", "--deadline-s", "1")
            await_batch(tap)
            if trigger:
                os.kill(gate, signal.SIGSTOP)
        try:
            wire.lab.hover("backend", "undrain", "10.128.0.1")
            time.sleep(0.5)  # For resets that were on their way.
            spared = wait_for_all(phones, 0.01)
        finally:
            os.kill(gate, signal.SIGCONT)
        late = len(spared) - len(wait_for_all(spared, 1))
        # No process can help being paused between its last look at the clock and one system call.
        assert late <= 1, f"BROKEN: {late} of the {len(spared)} phones left 0.5 s after the undrain were reset"
        for phone in phones:
            phone.close()
