"""C1. A phone is accepted, and loses its signal for 3 s before its server has spoken. Meanwhile late packets of the
port's previous phone arrive. The gate's challenges draw nothing, so it gives the socket to a phone that has gone. In
the control the phone keeps its signal."""

import contextlib
import time

import pytest

from conftest import eventually
from record_kit import EVERYTHING, TRIGGER, ask, small_fleet  # noqa: F401

PORT = 700


@TRIGGER
@pytest.mark.parametrize("late", ["retransmissions", "bare-acks", "without-timestamps"])
def test_a_phone_without_signal_keeps_its_socket(small_fleet, late, trigger):  # noqa: F811
    wire = small_fleet
    wire.activate(0)
    previous, [phone] = wire.puppet(), wire.phones(1)
    wire.PUPPET_PORT = PORT
    with wire.losing(received=f"tcp dport {PORT}"):  # Or the host's own kernel would answer for it.
        previous.timestamps = late != "without-timestamps"
        previous.believe(previous.syn(0))
        time.sleep(4.2)  # Until the gate answers another SYN from that port.
    phone.bind((previous.address, PORT))
    wire.dial([phone])
    eventually(lambda: wire.lab.sh("backend:0", f"ss -Htn state established dport = {PORT}"))
    with wire.losing(received=EVERYTHING) if trigger else contextlib.nullcontext():
        previous.send(0)
        for pause_s in 1, 1.7:
            time.sleep(pause_s)
            previous.send(0, "A", b"old\n" if late == "retransmissions" else b"")
        time.sleep(0.3)
    answer = ask(phone, "hello")
    assert answer == "backend:0 hello", f"BROKEN: an accepted phone whose backend is up got {answer}"
