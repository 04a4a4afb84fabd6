"""C1. Not a find: a check. A phone whose last ACK is lost as a drain begins is still greeted. A draining gate repeats
no SYN-ACK, which could connect a new phone, but asks for the ACK with a bare one of its own."""

from line_server import GREETED_PORTS
from record_kit import ALL_BUT_SYNS, change, small_fleet, wait_for_all  # noqa: F401


def test_a_phone_whose_ack_is_lost_as_a_drain_begins_is_greeted(small_fleet):  # noqa: F811
    wire = small_fleet
    wire.activate(0)
    phones = wire.mixed_phones(10)
    for phone, port in zip(phones, GREETED_PORTS):
        phone.bind(("", port))
    with wire.losing(sent=ALL_BUT_SYNS):
        wire.dial(phones)
        change(wire, op="drain", backends=["10.128.0.1"], force=True)
        assert wire.gate_metric(0, "draining") == 1 and not any(wire.accepted(phones))
    hung = wait_for_all(phones, 20)
    assert not hung, f"BROKEN: {len(hung)} of {len(phones)} connected phones were not greeted in 20 s"
    assert {phone.recv(100) for phone in phones} == {b"backend:0 welcome\n"}
