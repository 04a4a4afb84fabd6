"""B15 and B10. A phone without stamps dials again from the same port with a first number near its last, as Linux does
within 17 ms, and lands on another backend. Trigger: the process of the last backend's gate is down. Its entry then
matches by the sequence number alone, and the new connection's bytes go to the old backend's host."""

import time

from record_kit import TRIGGER, ask, hang_up, phone_at, small_fleet  # noqa: F401
from wire import packets_in

PORTS, FIRST = range(3000, 3020), 0x4000_8000


@TRIGGER
def test_a_ports_next_connection_does_not_follow_the_entry_of_a_silent_gate(small_fleet, trigger):  # noqa: F811
    wire = small_fleet
    wire.activate(0)
    for port in PORTS:
        [phone] = wire.dial([phone_at(wire, port, FIRST, timestamps=False)])
        assert ask(phone, "hello").startswith("backend:0")
        hang_up(wire, phone)
    wire.activate(1)
    if trigger:
        wire.lab.do("kill", "gate:0")
    time.sleep(3)
    tap = wire.new_tap("backend:0")
    for port in PORTS:
        [phone] = wire.dial([phone_at(wire, port, FIRST + 200_000, timestamps=False)])
        assert ask(phone, f"private {port}").startswith("backend:1")
    seen = b"".join(packets_in(tap))
    strays = sum(f"private {port}".encode() in seen for port in PORTS)
    assert strays == 0, f"BROKEN: the bytes of {strays} of {len(PORTS)} connections reached backend 0"
