"""C1. A phone with a first window of 20 segments writes 16,381 bytes and then a short line. Its link loses all but that
line, for a second. The gate reads the line's segment as a first one with a void cookie, and resets the phone. In the
control the first write is one byte longer."""

import socket
import time

from scapy.layers.inet import TCP

from clients_kit import TRIGGER, Radio, begin_dialling, connected, fates, own_wire  # noqa: F401
from wire import decoded

SO_SNDBUFFORCE = 32
WIDE_START = "ip route change default dev radio0 initcwnd 20 congctl cubic; ip link set radio0 txqueuelen 5000"


@TRIGGER
def test_a_phone_outlives_the_loss_of_its_first_bytes(fleet, trigger):
    radio = Radio(fleet, 10, delay_s=0.02, phone_setup=WIDE_START)
    for phone in radio.phones:
        phone.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        phone.setsockopt(socket.SOL_SOCKET, SO_SNDBUFFORCE, 1 << 20)
    mended_at = time.monotonic() + 1

    def loses(data, upward):
        packet = decoded(data)
        return (upward and time.monotonic() < mended_at and TCP in packet and "S" not in packet[TCP].flags
                and b"hello" not in data)

    radio.loses = loses
    begin_dialling(fleet, radio.phones)
    phones = connected(radio.phones, line=b"x" * (16_380 if trigger else 16_381) + b"\n")
    assert len(phones) == len(radio.phones)
    for phone in phones:
        phone.send(b"hello\n")
    seen = fates(phones, 15)
    assert seen["answered"] == len(phones), f"BROKEN: after a second of loss, connected phones were {seen}"
