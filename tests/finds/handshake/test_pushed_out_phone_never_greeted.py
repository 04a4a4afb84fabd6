"""B21 and C1. A phone's `connect` returns, and it loses its signal as it sends its last ACK. A SYN flood whose options
are unlike its own then pushes its handshake out of the gate's cache. The gate takes that handshake for finished, and
stops repeating its SYN-ACK, so a server that speaks first never greets it. The control's flood fits in the cache."""

from line_server import GREETED_PORTS
from record_kit import ALL_BUT_SYNS, TRIGGER, small_fleet, syn_flood, wait_for_all  # noqa: F401


@TRIGGER
def test_a_phone_whose_handshake_a_flood_pushed_out_is_greeted(small_fleet, trigger):  # noqa: F811
    wire = small_fleet
    wire.activate(0)
    phones = wire.mixed_phones(10)
    for phone, port in zip(phones, GREETED_PORTS):
        phone.bind(("", port))
    with wire.losing(sent=ALL_BUT_SYNS):
        wire.dial(phones)
        syn_flood(wire, 0, 40_000 if trigger else 3_000)
    hung = wait_for_all(phones, 36)
    assert not hung, f"BROKEN: {len(hung)} of {len(phones)} connected phones were not greeted in 36 s"
