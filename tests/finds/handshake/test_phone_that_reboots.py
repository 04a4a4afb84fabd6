"""C10. A device on lwIP starts each boot from the same port and first sequence number, so each boot's SYN is a copy of
the last. It must be served every time. In the control it has a new address at each boot."""

from clients_kit import TRIGGER, own_wire  # noqa: F401
from stack_phones import booted, build


@TRIGGER
def test_a_device_is_served_at_every_boot(fleet, tmp_path, trigger):
    program = build("lwip", tmp_path)
    for boot in range(6):
        with booted(fleet, program, f"100.64.0.{9 if trigger else 9 + boot}") as dial:
            [call] = dial(1)
            assert call.ask("hello")[-1] == "hello", f"BROKEN: the device was not served at its boot number {boot + 1}"
