"""What the finds of the record of several services share: a fleet, pools, and calls to a second service."""

import contextlib
import select
import socket
import time

import pytest

from conftest import eventually
from wire import PHONES, Call, wired_lab

TRIGGER = pytest.mark.parametrize("trigger", [True, False], ids=["trigger", "control"])
MEDIA = "203.0.113.11", "2001:db8:5::11"


@pytest.fixture
def fleet(tmp_path):
    with wired_lab(tmp_path / "lab") as wire:
        for node in PHONES.values():  # So that a phone's silence is not its own backoff, where Linux has the setting.
            wire.lab.exec(node, "sysctl", "-e", "net.ipv4.tcp_rto_max_ms=2000", "net.ipv4.tcp_retries2=100")
        yield wire


def put_in_pool(wire, pool, *backends):
    wire.lab.hover("backend", "add", *(f"10.128.0.{index + 1}" for index in backends), "--pool", pool)


def add_media(wire, pool):
    wire.lab.hover("service", "add", "media", "--ipv4", MEDIA[0], "--ipv6", MEDIA[1], "--ports", wire.port, "--pool",
                   pool)
    eventually(lambda: all(listener["serving"] for service in wire.lab.hover("service", "list")["services"]
                           for listener in service["listeners"]))


def dial_media(wire, phones):
    for phone in phones:
        phone.connect((MEDIA[phone.family == socket.AF_INET6], wire.port))
    return phones


def media_calls(wire, each):
    return [Call(phone) for phone in dial_media(wire, wire.mixed_phones(each))]


def unanswered(phones, seconds):
    """Each sends a line. Returns how many have had no answer in that time."""
    waiting, answered, end = list(phones), 0, time.monotonic() + seconds
    for phone in phones:
        phone.sendall(b"hello\n")
    while waiting and time.monotonic() < end:
        for phone in select.select(waiting, [], [], 0.1)[0]:
            waiting.remove(phone)
            with contextlib.suppress(ConnectionError):
                answered += phone.recv(1000).endswith(b" hello\n")
    return len(phones) - answered
