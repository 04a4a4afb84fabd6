"""C1, with no flood and no fault of a node. A phone is accepted, its link is perfect, and its server has yet to speak.
The ACK, the first segment and two retransmissions of the port's previous phone come late. The phone answers the gate's
first challenge, which only starts a new contest. Linux answers one challenge in 500 ms, so it passes over the next two,
and loses its socket. In the control the phone's kernel has no such limit."""

import time

from conftest import eventually
from record_kit import TRIGGER, ask, small_fleet  # noqa: F401

PORT = 700
LATE_AT_S = [0, 0.05, 0.4, 1.1]


@TRIGGER
def test_a_phone_that_hears_every_challenge_keeps_its_socket(small_fleet, trigger):  # noqa: F811
    wire = small_fleet
    wire.activate(0)
    wire.lab.exec("phone", "sysctl", f"net.ipv4.tcp_invalid_ratelimit={500 if trigger else 0}")
    previous, [phone] = wire.puppet(), wire.phones(1)
    wire.PUPPET_PORT = PORT
    with wire.losing(received=f"tcp dport {PORT}"):  # Or the host's own kernel would answer for it.
        previous.believe(previous.syn(0))
        time.sleep(3.3)  # Until between two repeats of its SYN-ACK.
    late = [previous.ip() / previous.tcp(), *[previous.ip() / previous.tcp("PA", b"old\n")] * 3]
    phone.bind((previous.address, PORT))
    wire.dial([phone])
    eventually(lambda: wire.lab.sh("backend:0", f"ss -Htn state established dport = {PORT}"))
    began = time.monotonic()
    for at, packet in zip(LATE_AT_S, late):
        time.sleep(max(0, began + at - time.monotonic()))
        wire.send(0, packet)
    time.sleep(0.2)
    answer = ask(phone, "hello", 15)
    assert answer == "backend:0 hello", f"BROKEN: an accepted phone whose backend is up got {answer}"
