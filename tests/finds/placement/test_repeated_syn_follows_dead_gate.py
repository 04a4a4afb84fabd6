"""H3. A gate's process dies just after it was sent a SYN, and the phone goes on repeating that SYN. Its balancer sends
the repeats to the dead gate for up to 4 s. In the control the phone begins a new handshake."""

import time

from scapy.layers.inet import TCP

from balancer_kit import balancer_metric
from clients_kit import TRIGGER, own_wire  # noqa: F401
from conftest import eventually
from wire import packets_in

LEFT_OUT_S = 2


@TRIGGER
def test_a_gate_that_has_been_dead_for_two_seconds_is_sent_no_syn(fleet, trigger):
    phone = fleet.puppet()
    backend = phone.connect(via=0)
    with fleet.down("gate", int(backend.removeprefix("backend:"))):
        time.sleep(LEFT_OUT_S)
        eventually(lambda: balancer_metric(fleet, 0, "silent_backends") == 1)
        tap = fleet.new_tap(backend)
        if not trigger:
            phone.start_again()
        phone.syn(via=0)
        ports_and_number = bytes(TCP(sport=fleet.PUPPET_PORT, dport=fleet.port, seq=phone.syn_seq))[:8]
        late = sum(ports_and_number in packet for packet in packets_in(tap, 0.5))
    assert late == 0, f"BROKEN: {backend} was sent {late} SYNs"
