"""C1. A link flips one bit in the timestamp echo of a handshake's last ACK, and leaves the checksum wrong. The gate
takes that for a connection that has gone, and resets the phone. In the control the flipped bit is in the word
before."""

import contextlib
import time

from scapy.layers.inet import TCP

from clients_kit import TRIGGER, fates, own_wire, segments  # noqa: F401


def last_ack(syn_ack):
    """What the phone sent in answer, which ends with the timestamp and its echo."""
    tcp = syn_ack[TCP]
    value, echo = dict(tcp.options)["Timestamp"]
    return bytearray(bytes(type(syn_ack)(src=syn_ack.dst, dst=syn_ack.src) / TCP(
        sport=tcp.dport, dport=tcp.sport, seq=tcp.ack, ack=(tcp.seq + 1) % 2**32, flags="A", window=502,
        options=[("NOP", None), ("NOP", None), ("Timestamp", (echo, value))])))


@TRIGGER
def test_a_damaged_last_ack_costs_only_itself(fleet, trigger):
    phones, tap = fleet.phones(10) + fleet.phones(10, ipv6=True), fleet.new_tap("phone")
    with fleet.losing(sent="tcp flags & syn == 0"):
        fleet.dial(phones)
        for syn_ack in segments(tap, 0.2):
            if syn_ack[TCP].flags == "SA":
                damaged = last_ack(syn_ack)
                damaged[-3 if trigger else -7] ^= 1
                fleet.send(0, damaged)
        time.sleep(0.3)
    for phone in phones:
        with contextlib.suppress(OSError):
            phone.send(b"hello\n")
    seen = fates(phones, 10)
    assert seen["answered"] == len(phones), f"BROKEN: after one damaged ACK each, connected phones were {seen}"
