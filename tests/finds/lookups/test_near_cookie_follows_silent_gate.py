"""B15 and B18. Phones without timestamps dial again from the same port while the gate of their last backend is down,
and land on another backend by another balancer. Trigger: take one whose cookie is near its last connection's number, as
one in 128 is by chance. Its second message comes by the balancer that has the old entry, fits that, and goes to the old
backend's host."""

from balancer_kit import TRIGGER, balancer_metric, own_fleet, tunnelled_to  # noqa: F401
from conftest import eventually

MIB = 1 << 20


def dial_again(phone):
    """Returns how far the server's first number is from its last."""
    last_seq, last_ack = phone.seq, phone.ack
    phone.start_again()
    phone.syn_seq = last_seq + 65_537
    phone.believe(phone.syn(via=1))
    return min((phone.ack - last_ack) % 2**32, (last_ack - phone.ack) % 2**32)


@TRIGGER
def test_a_later_message_does_not_follow_the_entry_of_a_silent_gate(fleet, trigger):
    fleet.activate(0)
    phones = [fleet.puppet(timestamps=False) for _ in range(2500)]  # None will do in one run of 100 million.
    for phone in phones:
        assert phone.connect(via=0) == "backend:0"
        phone.send(0, "R", ack=0)
    fleet.activate(1)
    fleet.lab.do("kill", "gate:0")
    eventually(lambda: balancer_metric(fleet, 0, "silent_backends") == 1)

    distances = range(15 * MIB) if trigger else range(64 * MIB, 2048 * MIB)
    phone = next(phone for phone in phones if dial_again(phone) in distances)
    assert phone.ask(1)[0] == "backend:1"
    tap, address = fleet.new_tap("backend:0"), fleet.lab.address("backend:0")
    assert phone.ask(0, "for backend 1 only")[0] == "backend:1"
    strays = [packet for packet in tunnelled_to(tap, address, 1) if b"for backend 1 only" in bytes(packet)]
    assert not strays, "BROKEN: the new connection's second message was sent to the last backend's host"
