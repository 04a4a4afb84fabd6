"""C1. A Linux phone is connected on a link that loses nothing, and the server has yet to speak. Four late copies of the
last ACK of the 5-tuple's previous phone arrive over 1.1 s. The phone answers the gate's first challenge, but Linux
answers only one in 0.5 s, and the gate sends both of its next within that time. It then destroys the live socket. In
the control the same four copies come 0.6 s apart."""

import contextlib
import socket
import time

from scapy.layers.inet import IP, TCP

from clients_kit import TRIGGER, fates, own_wire, segments, vanish  # noqa: F401

COUNT = 10


def last_ack(syn_ack):
    tcp = syn_ack[TCP]
    value, echo = dict(tcp.options)["Timestamp"]
    return bytes(IP(src=syn_ack.dst, dst=syn_ack.src) / TCP(
        sport=tcp.dport, dport=tcp.sport, seq=tcp.ack, ack=(tcp.seq + 1) % 2**32, flags="A", window=502,
        options=[("NOP", None), ("NOP", None), ("Timestamp", (echo, value))]))


@TRIGGER
def test_a_phone_that_answers_keeps_its_socket(fleet, trigger):
    fleet.activate(0)
    former, phones, tap = fleet.phones(COUNT), fleet.phones(COUNT), fleet.new_tap("phone")
    for index, phone in enumerate(former + phones):
        phone.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        phone.bind(("", 20_000 + index % COUNT))
    with fleet.losing(sent="tcp flags & syn == 0"):
        for phone in fleet.dial(former):
            vanish(phone)
        dialled_at = time.monotonic()
        late = {last_ack(packet) for packet in segments(tap, 0.05) if packet[TCP].flags == "SA"}
        fleet.dial(phones)
    for phone in phones:
        phone.send(b"half a ")
    # Between the gate's repeats of the former phones' SYN-ACKs, at 3 s and 7 s, which the phones also answer.
    for at_s in (0, 0.06, 0.42, 1.1) if trigger else (0, 0.6, 1.2, 1.8):
        time.sleep(max(0, dialled_at + 4.2 + at_s - time.monotonic()))
        for packet in late:
            fleet.send(0, packet)
    time.sleep(0.3)
    for phone in phones:
        with contextlib.suppress(OSError):
            phone.send(b"line\n")
    seen = fates(phones, 10)
    assert seen["answered"] == COUNT, f"BROKEN: phones that lost no packet after their handshake were {seen}"
