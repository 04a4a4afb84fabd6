"""B6, C1, N27. Phones behind a Linux NAT have a round trip of over a second, so each repeats its SYN. Between the two
copies one balancer crashes, and the operator sends new connections from backend 0 to backend 1. If that is done by a
drain, the balancers offer the second copy to backend 0 and nothing breaks. If it is done by `service split`, or by
moving backend 0 to another pool, they do not: both backends answer, the NAT follows the second and the phone the
first. `connect` returns, and nothing that the phone sends gets through."""

import time

import pytest

from clients_kit import Radio, begin_dialling, connected, fates
from conftest import eventually
from calls_kit import TRIGGER, fleet, put_in_pool  # noqa: F401
PHONES = 60


@TRIGGER
@pytest.mark.parametrize("how", ["split", "move"])
def test_a_change_of_pools_during_a_handshake_breaks_no_phone_behind_a_nat(fleet, how, trigger):  # noqa: F811
    lab = fleet.lab
    fleet.activate(0, 1)
    if trigger and how == "split":
        put_in_pool(fleet, "canary", 1)
        lab.hover("service", "split", "default", "default=100", "canary=0")  # As the manual advises.
    time.sleep(9)  # Until none of that counts as a recent change.
    radio, answers = Radio(fleet, PHONES, delay_s=0.95), []
    radio.loses = lambda packet, upward: None if upward else answers.append(packet)
    begin_dialling(fleet, radio.phones)
    eventually(lambda: len(answers) >= PHONES)
    if not trigger:
        lab.hover("backend", "drain", "10.128.0.1")
    elif how == "split":
        lab.hover("service", "split", "default", "default=0", "canary=100")
    else:
        put_in_pool(fleet, "spare", 0)
    lab.do("crash", "balancer:0")
    assert len(connected(radio.phones, 10, b"hello\n")) == PHONES
    seen = fates(radio.phones, 20)
    assert seen["answered"] == PHONES, f"BROKEN: {PHONES} phones connected and spoke, and 20 s later: {seen}"
