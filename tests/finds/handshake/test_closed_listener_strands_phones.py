"""C4. A server closed its listener while some connected phones' last ACKs were on their way, as one does that shuts
down gracefully in a drain. Plain Linux resets such a phone. The gate dropped all that they sent, and told none."""

from clients_kit import TRIGGER, begin_dialling, connected, fates, own_wire  # noqa: F401
from known import known_issue

pytestmark = known_issue("Phones that are never told", at="BROKEN")


@TRIGGER
def test_a_phone_that_no_server_will_accept_is_reset(fleet, trigger):
    """In the control the server goes on listening."""
    fleet.activate(0)
    [order] = fleet.calls(1)
    assert order.backend == "backend:0"
    phones = fleet.mixed_phones(5)
    with fleet.losing(sent=f"tcp sport != {order.connection.getsockname()[1]} tcp flags & syn == 0"):
        begin_dialling(fleet, phones)
        assert len(connected(phones)) == len(phones)
        fleet.lab.hover("backend", "drain", "10.128.0.1", "--force")
        if trigger:
            order.ask("unlisten")
    for phone in phones:
        phone.send(b"hello\n")
    seen = fates(phones, 8)
    assert seen["silent"] == 0, f"BROKEN: the phones had connected, and 8 s after they spoke: {seen}"
