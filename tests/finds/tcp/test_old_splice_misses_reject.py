"""C4, C10. A backend's firewall answers a connected phone with a RST, as a ban does. That RST comes from no socket, so
the gate looks for its splice among the latest 65,536. An older connection's must leave in the phone's numbers too, or
the phone ignores it and hangs. In the control no later connections come."""

import sys
import time

from clients_kit import HOST_CHECK_S, TRIGGER, fates, own_wire  # noqa: F401

FIREWALL = """nft 'table inet host { chain in { type filter hook input priority 0;
    tcp dport '$HOVER_PORT' tcp sport 3000-3007 %s; }; }'"""
LATER_CONNECTIONS = 80_000

CALLERS = """
import os, socket, sys
for port in range(10_000, 10_000 + int(sys.argv[2])):
    with socket.socket() as phone:
        phone.bind((sys.argv[1], port))
        phone.settimeout(60)
        phone.connect((os.environ["HOVER_VIP4"], int(os.environ["HOVER_PORT"])))
        phone.shutdown(socket.SHUT_WR)
        phone.recv(1)
"""


@TRIGGER
def test_a_phone_that_the_firewall_rejects_is_reset_however_old_its_connection(fleet, trigger):
    fleet.activate(0)
    fleet.lab.sh("backend:0", FIREWALL % "counter")
    time.sleep(HOST_CHECK_S)
    phones = fleet.mixed_phones(2)
    for port, phone in enumerate(phones, 3000):
        phone.bind(("", port))
        fleet.dial([phone])[0].send(b"hello\n")
    assert fates(phones, 8)["answered"] == 8
    callers = [fleet.lab.popen("phone", sys.executable, "-Sc", CALLERS, f"100.64.0.{10 + number}",
                               f"{LATER_CONNECTIONS // 8 * trigger}") for number in range(8)]
    assert [caller.wait(240) for caller in callers] == [0] * 8
    fleet.lab.sh("backend:0", FIREWALL % "reject with tcp reset")
    for phone in phones:
        phone.send(b"again\n")
    found = fates(phones, 15)
    assert found["reset"] == 8, f"BROKEN: 15 s after the firewall rejected 8 phones: {found}"
