"""C4. A backend is rebooted, and its firewall then shuts its control port. Balancers go on by its data port, but tell
it of its lost connections only on the shut one, so their phones are never reset. In the control the firewall shuts an
unused port."""

import time

from balancer_kit import TRIGGER, fates, own_fleet  # noqa: F401


@TRIGGER
def test_a_rebooted_backend_resets_its_phones_while_its_control_port_is_shut(fleet, trigger):
    calls = [call for call in fleet.mixed_calls(20) if call.backend == "backend:0"]
    time.sleep(2)  # For the gate to write them down.
    fleet.restart("backend", 0)
    fleet.lab.exec("backend:0", "nft", "table ip wall { chain in { type filter hook input priority 0; "
                                       f"udp dport {6081 if trigger else 6079} drop; }}; }}")
    time.sleep(3)
    seen = fates(calls, 15)
    assert seen == {"reset": len(calls)}, (
        f"BROKEN: calls are {seen}\n" + fleet.lab.sh("operator", "hover backend list", check=False))
