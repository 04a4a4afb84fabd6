"""Under `--syns-per-source`, SYNs that are forged with a phone's address use up its allowance, so that its own go
unanswered. In the control the same SYNs carry another address."""

import pytest
from scapy.layers.inet import TCP

from conftest import eventually
from known import known_issue
from test_traffic import syns_answered
from wire import shared_wire  # noqa: F401

pytestmark = known_issue("Floods")


@pytest.mark.parametrize("trigger", [True, False], ids=["trigger", "control"])
def test_a_phone_connects_while_its_address_is_forged(wire, trigger):
    phone, stranger, witness = wire.puppet(), wire.puppet(), wire.puppet()
    wire.lab.hover("settings", "--syns-per-source", "5")
    eventually(lambda: syns_answered(witness, 0, 30) == 5)
    victim, answered = phone if trigger else stranger, 0
    for first in range(40000, 40100, 20):
        for fake in [bytes(victim.ip() / TCP(sport=first + n, dport=wire.port, flags="S")) for n in range(20)]:
            wire.send(0, fake)
        answered += syns_answered(phone, 0, 1)
    assert answered == 5
