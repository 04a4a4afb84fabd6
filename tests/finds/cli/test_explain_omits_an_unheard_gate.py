"""A14. The balancer restarts while a gate's process is down, so it has none of that gate's claims. A search by address
said that no backend held the phone's connections, and named no gate. In the control the gate is up."""

import time

from commands_kit import CASES, CHAT_PORT, Phones, Services


@CASES
def test_explain_finds_a_connection_or_names_its_gate(lab, tmp_path, trigger):
    fleet = Services(lab, tmp_path, balancers=1)
    phones = Phones(fleet.lab)
    assert len(phones.dial(20, fleet.chat, CHAT_PORT)) == 2
    if trigger:
        fleet.lab.do("kill", "gate:0")
    fleet.lab.do("stop", "balancer:0")
    fleet.lab.do("start", "balancer:0")
    time.sleep(4)
    said = fleet.must("explain", phones.names[0][0])
    assert fleet.addresses[0] in said and ("NOT HEARD" in said) == trigger, f"BROKEN: {said}"
