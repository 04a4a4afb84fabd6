"""C1, N27. A phone's `connect` returns, and it loses its signal before its last ACK gets out. The operator moves the
service to another pool. When the phone speaks six minutes later, well within the promised 35, its backend has given up
the service's address, because it saw no socket there. The phone gets no answer.

It takes six minutes, so both cases share one fleet. The control's service keeps the old pool in its split, at 0%."""

import socket
import time

import pytest

from calls_kit import TRIGGER, put_in_pool, unanswered
from record_kit import ALL_BUT_SYNS
from wire import wired_lab

SERVICES = {True: ("moved", "203.0.113.11", "2001:db8:5::11"), False: ("kept", "203.0.113.12", "2001:db8:5::12")}


@pytest.fixture(scope="module")
def phones(tmp_path_factory):
    with wired_lab(tmp_path_factory.mktemp("wire") / "lab") as wire:
        put_in_pool(wire, "next", 1, 2)
        for name, ipv4, ipv6 in SERVICES.values():
            wire.lab.hover("service", "add", name, "--ipv4", ipv4, "--ipv6", ipv6, "--ports", wire.port)
        time.sleep(3)
        phones = {trigger: wire.mixed_phones(3) for trigger in SERVICES}
        with wire.losing(sent=ALL_BUT_SYNS):
            for trigger, (name, *addresses) in SERVICES.items():
                for phone in phones[trigger]:
                    phone.connect((addresses[phone.family == socket.AF_INET6], wire.port))
                wire.lab.hover("service", "split", name, "next=100", *([] if trigger else ["default=0"]))
            time.sleep(350)
        yield phones


@TRIGGER
def test_a_connected_phone_that_is_unheard_for_six_minutes_outlasts_a_split(phones, trigger):
    left = unanswered(phones[trigger], 15)
    assert left == 0, f"BROKEN: {left} of {len(phones[trigger])} connected phones got no answer"
