"""C4. A phone's connection is aborted, and its next one from that port, on another backend, is too. It misses that RST
while the first backend's gate is down. That gate still claims the port, which must not put off the reset. In
the control it stays up."""

import contextlib
import time

import pytest
from scapy.layers.inet import TCP

from record_kit import TRIGGER, small_fleet  # noqa: F401


@TRIGGER
@pytest.mark.parametrize("reply", ["heard", "lost"])
def test_an_aborted_phone_is_reset_while_its_ports_former_gate_is_down(small_fleet, trigger, reply):  # noqa: F811
    def is_reset_within(seconds):
        return any("R" in each[TCP].flags for each in small_fleet.arrivals(phone.address, seconds))

    def abort(backend):
        small_fleet.lab.sh(backend, f"ss -Kt dst [::ffff:{phone.address}]")
        assert is_reset_within(2)

    small_fleet.activate(0)
    phone = small_fleet.puppet(timestamps=False)
    abort(phone.connect(via=0))
    small_fleet.activate(1)
    phone.start_again()
    backend = phone.connect(via=0)
    if reply == "lost":
        phone.next_data(lambda: phone.send(0, "PA", b"hello\n"))
        phone.seq += len(b"hello\n")
    time.sleep(1)  # For the claims to reach the balancers.
    with small_fleet.down("gate", 0) if trigger else contextlib.nullcontext():
        abort(backend)
        phone.send(0, "PA", b"anyone there?\n")
        assert is_reset_within(3), "BROKEN: its packet drew no RST in 3 s"
