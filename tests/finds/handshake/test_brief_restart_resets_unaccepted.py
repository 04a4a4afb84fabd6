"""C1. A phone that has connected but has no socket yet is to be reset only if its server has had no listener at two
looks, over 30 s apart. But the gate takes each look twice in one tick, so a listener that is away for a few seconds
around the repeat at 63 s is enough.

The phones can hear but not send for 70 s, as in a tunnel. The server keeps its connections throughout."""

import time

from clients_kit import TRIGGER, begin_dialling, connected, fates, own_wire  # noqa: F401


@TRIGGER
def test_a_connected_phone_outlasts_a_listener_that_is_away_for_three_seconds(fleet, trigger):
    """In the control the listener is away for as long, but 10 s sooner."""
    fleet.activate(0)
    [order] = fleet.calls(1)
    assert order.backend == "backend:0"
    phones = fleet.mixed_phones(5)
    with fleet.losing(sent=f"tcp sport != {order.connection.getsockname()[1]} tcp flags & syn == 0"):
        began = time.monotonic()
        begin_dialling(fleet, phones)
        assert len(connected(phones)) == len(phones)
        time.sleep(began + (62 if trigger else 52) - time.monotonic())
        order.ask("unlisten")
        time.sleep(3)
        order.ask("listen")
        time.sleep(began + 70 - time.monotonic())
    early = fates(phones, 0.1)
    assert early["reset"] == 0, f"BROKEN: the listener was away for 3 s, and the phones had connected: {early}"
    for phone in phones:
        phone.send(b"hello\n")
    assert fates(phones, 8)["answered"] == len(phones)
