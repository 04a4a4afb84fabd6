"""C1, H3, L11. An administrator adds a traffic-control filter to a backend's device, to shape what comes in or only to
classify it. It drops nothing. At priority 1 it goes before the gate's, and every connection of that backend hangs.
It is still sent new IPv6 phones. In the control it goes after the gate's."""

import time

import pytest

from clients_kit import TRIGGER, begin_dialling, connected, fates, own_wire  # noqa: F401

ENDINGS = {"classify": "flowid :1", "shape": "action mirred egress redirect dev ifb0"}


def add_filter(wire, purpose, first):
    wire.lab.sh("backend:0", "ip link add ifb0 type ifb; ip link set ifb0 up; tc qdisc add dev eth0 clsact; "
                f"tc filter add dev eth0 ingress prio {1 if first else 49152} protocol ip "
                f"u32 match u32 0 0 {ENDINGS[purpose]}")
    time.sleep(3)


@TRIGGER
@pytest.mark.parametrize("purpose", ENDINGS)
def test_connections_outlive_another_filter_on_the_backends_device(fleet, purpose, trigger):
    fleet.activate(0)
    phones = [call.connection for call in fleet.mixed_calls(5)]
    add_filter(fleet, purpose, trigger)
    for phone in phones:
        phone.send(b"again\n")
    seen = fates(phones, 15)
    assert seen["answered"] == len(phones), f"BROKEN: 15 s after they spoke, connected phones were {seen}"


@TRIGGER
def test_new_ipv6_phones_go_to_backends_that_can_hear_them(fleet, trigger):
    add_filter(fleet, "classify", trigger)
    phones = fleet.phones(60, ipv6=True)
    begin_dialling(fleet, phones)
    served = fates(connected(phones, line=b"hello\n"), 5)["answered"]
    assert served == len(phones), f"BROKEN: {served} of {len(phones)} new IPv6 phones were served"
