"""C1. Phones' first SYN-ACKs are lost as their backend is drained, and others answer their later tries. The drained
backend goes on asking about its handshakes. To the phones' NAT those segments are out of the window, so its own kernel
answers each with a RST, which also fits the new connection until the phone has sent a byte."""

import time

from clients_kit import Radio, begin_dialling, connected, fates
from known import known_issue
from stream_kit import TRIGGER, fleet  # noqa: F401

PHONES = 90


def silent_phones(wire, drains, meanwhile=lambda: None):
    """What becomes of phones that speak only 8 s after they began to dial. A gate asks after 1, 3 and 7 s."""
    radio = Radio(wire, PHONES)
    radio.loses = lambda packet, upward: not upward
    time.sleep(1)
    begin_dialling(wire, radio.phones)
    began = time.monotonic()
    if drains:
        wire.lab.hover("backend", "drain", "10.128.0.1")
    radio.loses = lambda packet, upward: False
    established = connected(radio.phones, 20)
    meanwhile()
    time.sleep(max(0, began + 8 - time.monotonic()))
    for phone in established:
        phone.send(b"hello\n")
    return fates(established, 8)


@TRIGGER
def test_a_phone_that_a_second_backend_has_answered_stays_connected(fleet, trigger):  # noqa: F811
    heard = silent_phones(fleet, trigger)
    assert heard["answered"] == PHONES, f"BROKEN: {heard}"


@known_issue("Handshakes")
@TRIGGER
def test_so_does_one_that_then_moves_to_another_balancer(fleet, trigger):  # noqa: F811
    heard = silent_phones(fleet, trigger, lambda: fleet.lab.do("rehash"))
    assert heard["answered"] == PHONES, f"BROKEN: {heard}"
