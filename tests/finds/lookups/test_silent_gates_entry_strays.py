"""B15 and B18. A phone without timestamps dials again from the same port, with a first sequence number near its last,
while the gate of its last backend is down. It lands on another backend. The balancer compares only the sequence number
with a silent gate's entry, so the new connection's first message goes to the old backend's host."""

from balancer_kit import TRIGGER, balancer_metric, own_fleet, tunnelled_to  # noqa: F401
from conftest import eventually


@TRIGGER
def test_a_new_connection_does_not_follow_the_entry_of_a_silent_gate(fleet, trigger):
    fleet.activate(0)
    phones = [fleet.puppet(timestamps=False) for _ in range(10)]
    for phone in phones:
        assert phone.connect(via=0) == "backend:0"
        phone.send(0, "R", ack=0)
    fleet.activate(1)
    fleet.lab.do("kill", "gate:0")
    eventually(lambda: balancer_metric(fleet, 0, "silent_backends") == 1)

    tap, address = fleet.new_tap("backend:0"), fleet.lab.address("backend:0")
    for phone in phones:
        last = phone.seq
        phone.start_again()
        phone.syn_seq = last + (65_537 if trigger else 1 << 24)
        phone.believe(phone.syn(via=0))
        assert phone.ask(0, "for backend 1 only")[0] == "backend:1"
    strays = [packet for packet in tunnelled_to(tap, address, 1) if b"for backend 1 only" in bytes(packet)]
    assert not strays, f"BROKEN: {len(strays)} first messages of 10 were sent to the last backend's host"
