"""C9, B21: fragments reach the right backend, and a flood changes nothing in that. A balancer gets 100,000 stray first
fragments a second from one address. All fragments share one budget of 10,000 a second, so real phones'
fragments are lost with them, try after try. In the control the flood is as many whole fake ACKs."""

import random
import time

import pytest
from scapy.layers.inet import fragment

from stress_kit import ACK, TRIGGER, flooding, fresh_wire, ipv4, segment  # noqa: F401

MORE_FRAGMENTS = 0x2000
PHONES, TRIES = 30, 4  # TCP's fifth try comes 3 s after its first.


@pytest.mark.alone
@TRIGGER
def test_a_phone_that_fragments_is_heard_in_a_small_flood(fleet, trigger):
    phones = [fleet.puppet() for _ in range(PHONES)]
    for phone in phones:
        phone.connect(via=0)
    draw = random.Random(1)
    fakes = [segment(fleet, f"198.18.{number >> 8}.{number % 256}", 2000, ACK, draw.getrandbits(32), 1, data=bytes(12))
             for number in range(50_000)]
    if trigger:
        fakes = [ipv4("198.18.0.1", fleet.services[False], fake[20:], number, MORE_FRAGMENTS)
                 for number, fake in enumerate(fakes)]

    def is_heard(phone):
        for _ in range(TRIES):
            packet = phone.ip(id=draw.getrandbits(16)) / phone.tcp("PA", b"x" * 1200 + b"\n")
            for piece in fragment(packet, 552):  # A link of 576 bytes.
                fleet.send(0, piece)
            if any(phone.receive(0.11)):
                return True
        return False

    with flooding(fleet, fakes, 100_000, via=[0]) as rate:
        time.sleep(1)
        unheard = sum(not is_heard(phone) for phone in phones)
        assert unheard == 0, f"BROKEN: under {rate()} fakes a second, {unheard} of {PHONES} phones lost {TRIES} tries"
