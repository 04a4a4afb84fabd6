"""C1, C10. A backend's replies leave by a link with a smaller MTU, and its firewall drops ICMP. Plain Linux reads that
MTU from the device. The gate tells TCP of it only by an ICMP error, so every answer longer than a packet hangs."""

import socket
import time

from gate_kit import TRIGGER, fates, fleet, report  # noqa: F401
from wire import Call

FIREWALL = """nft 'table inet host { chain in { type filter hook input priority 0;
    meta l4proto { icmp, icmpv6 } drop; }; }'"""


@TRIGGER
def test_long_answers_pass_a_narrow_link_though_the_firewall_drops_icmp(fleet, trigger):  # noqa: F811
    """The control's callers are answered by the same link, but past no gate. They announce full-size segments."""
    site = fleet()
    site.sh(FIREWALL)
    site.reply_by_second_link(1400)
    time.sleep(3)
    if trigger:
        calls = site.mixed_calls(1)
    else:
        site.lab.sh("router:0", "ip route add 10.9.0.1 dev side advmss 1460")
        callers = site.sockets("router:0", 4, socket.AF_INET, socket.SOCK_STREAM)
        for caller in callers:
            caller.settimeout(8)
            caller.connect(("10.9.0.1", site.port))
        calls = [Call(caller) for caller in callers]
    found = fates(calls, "blob 20000", "x" * 20000, patience_s=15)
    report(found)
    assert found == {"works": 4}, f"BROKEN: 4 connected phones: {found}"
