"""C1. A phone behind a Linux NAT gives up a call whose SYN is held up on its radio, and calls again from the same port.
That SYN arrives while the second handshake is under way, and the gate answers it too. The NAT follows that answer, so
the phone connects and is never heard. No backend changes. In the control the second call has another port."""

import os
import socket
import time

from clients_kit import TRIGGER, Radio, begin_dialling, connected, fates, own_wire  # noqa: F401

COUNT = 20
DELAY_S = 0.3


@TRIGGER
def test_a_late_syn_of_the_call_before_does_no_harm(fleet, trigger):
    radio, held = Radio(fleet, 2 * COUNT, delay_s=DELAY_S), []
    for index, phone in enumerate(radio.phones):
        phone.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        phone.bind(("", 20_000 + (index % COUNT if trigger else index)))
    abandoned, phones = radio.phones[:COUNT], radio.phones[COUNT:]
    radio.loses = lambda packet, upward: upward and not held.append(packet)
    begin_dialling(fleet, abandoned)
    for phone in abandoned:
        phone.close()
    time.sleep(0.3)
    radio.loses = lambda packet, upward: False
    begin_dialling(fleet, phones)
    time.sleep(1.5 * DELAY_S)
    for packet in held:
        os.write(radio.nat, packet)
    assert len(connected(phones, line=b"hello\n")) == COUNT
    seen = fates(phones, 20)
    assert seen["answered"] == COUNT, f"BROKEN: {COUNT} phones connected and spoke, and 20 s later: {seen}"
