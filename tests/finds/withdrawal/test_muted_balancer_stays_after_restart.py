"""B3, B18, C7. A balancer's firewall drops what it sends to other nodes' control ports, and it goes on by their data
ports. Trigger: it is restarted. Its polls then take a detour by a peer's data port, but its lookups go to that peer's
control port. It stays in ECMP, and phones without stamps hang on it."""

import time

from balancer_kit import TRIGGER, balancer_metric, fates, own_fleet  # noqa: F401
from conftest import eventually


@TRIGGER
def test_phones_are_served_while_a_balancer_cannot_send_to_control_ports(fleet, trigger):
    """The router is spared, since its hellos stand in for BFD."""
    calls = fleet.calls(100, timestamps=False)
    fleet.lab.exec("balancer:0", "nft", "table ip wall { chain out { type filter hook output priority 0; "
                                        f"ip daddr != {fleet.lab.address('router:0')} udp dport 6081 drop; }}; }}")
    time.sleep(11)  # For its first seconds a gate tells every balancer of its data port.
    if trigger:
        fleet.lab.do("stop", "balancer:0", "for_s=2")
        eventually(lambda: len(fleet.lab.ecmp()) == 2)
    time.sleep(8)
    fleet.lab.do("rehash")
    seen = fates(calls, 20)
    assert seen == {"answered": 100}, (f"BROKEN: calls are {seen}. ECMP holds {fleet.lab.ecmp()}, and the first "
                                       f"detours to {balancer_metric(fleet, 0, 'detoured_backends')} backends")
