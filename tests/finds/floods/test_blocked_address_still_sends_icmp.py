"""N32. "Balancers drop every packet from a blocked address to any service." An ICMP "too big" is screened by the
address that it quotes, and not by its sender's. So one from a blocked address reaches the server, and shrinks its
segments. In the control that address sends nothing."""

import time

from scapy.layers.inet import TCP

from pools_kit import TRIGGER
from balancer_kit import own_fleet  # noqa: F401
from puppet import data_of
from test_real_packets import SMALL_MTU, request_a_blob, too_big


@TRIGGER
def test_a_blocked_sender_has_no_effect_on_a_server(fleet, trigger):
    fleet.lab.hover("block", "add", "192.0.2.0/24", "--for-s", 600)
    time.sleep(3)  # Promise 4.
    phone = fleet.puppet()
    error = too_big(phone, request_a_blob(phone))
    assert error.src == "192.0.2.1"
    sizes = set()
    for _ in range(10):
        if trigger:
            fleet.send(0, error)
        sizes |= {len(one) for one in phone.receive(0.5) if one[TCP].seq == phone.ack and data_of(one)}
    assert min(sizes) > SMALL_MTU, f"BROKEN: the server now sends {min(sizes)} bytes"
