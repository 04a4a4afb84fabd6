"""A gate that fell behind answered its lookups in order, long after the balancers had given them up. While it was short
of CPU in a flood it never caught up, so no client that needed a lookup got through."""

import socket
import time
from itertools import cycle, islice

from conftest import eventually
from gate_kit import fleet  # noqa: F401
from stress_kit import segment
from wire import DATA_PORT, Call

ACK, BATCH = 0x10, 64


def test_a_gate_that_is_behind_skips_to_the_newest_lookups(fleet):  # noqa: F811
    site = fleet(balancers=2)
    phones = site.phones(60, timestamps=False)
    calls = [Call(phone) for phone in site.dial(phones)]
    [router] = site.sockets("router:0", 1, socket.AF_INET, socket.SOCK_DGRAM)
    router.bind((site.lab.address("router:0"), 0))
    rounds = iter(range(1, 4096))

    def queued_bytes():
        return int(site.sh("ss -Huln sport = 6081").split()[1])

    def draw_lookups(chosen):
        """A fake ACK on a real connection's 5-tuple is worth a lookup."""
        number = next(rounds) << 20
        for phone in chosen:
            router.sendto(segment(site, *phone.getsockname(), ACK, number, number), (balancer, DATA_PORT))

    def is_far_behind():
        draw_lookups(phones)
        return queued_bytes() > 1 << 20

    balancer = site.lab.address("balancer:0")
    before = site.gate_metric(0, "lookups_total")
    gate = site.gate_pid()
    site.sh(f"kill -STOP {gate}")
    eventually(is_far_behind)
    # The gate answers its last batch of datagrams. These come too far apart for the balancer to pack many in one.
    for phone in islice(cycle(phones), 2 * BATCH):
        draw_lookups([phone])
        time.sleep(0.04)
    time.sleep(0.6)  # Even the newest has now waited for too long.
    site.sh(f"kill -CONT {gate}")
    eventually(lambda: queued_bytes() == 0)

    answered = site.gate_metric(0, "lookups_total") - before
    assert answered <= 3 * BATCH, f"BROKEN: it answered {answered} lookups that no balancer was waiting for"
    assert site.gate_metric(0, 'drops_total{reason="queue_full"}') > 3 * BATCH
    site.lose_balancer()
    assert all(call.works() for call in calls)
