"""C4. `remove --force` of a running backend left its sockets open and its phones waiting, since nobody polls a gate
that has left the set. The control removes it with a deadline of a second."""

from conftest import eventually
from record_kit import TRIGGER, small_fleet, wait_for_all  # noqa: F401


@TRIGGER
def test_a_forced_removal_resets_the_backends_phones(small_fleet, trigger):  # noqa: F811
    small_fleet.activate(0)
    calls = small_fleet.mixed_calls(5)
    small_fleet.activate(0, 1)
    small_fleet.lab.hover("backend", "remove", "10.128.0.1", *(["--force"] if trigger else ["--deadline-s", "1"]))
    phones = [call.connection for call in calls]
    hung = wait_for_all(phones, 15)
    assert not hung, f"BROKEN: {len(hung)} of {len(calls)} phones were not reset in 15 s"
    assert all(call.is_reset() for call in calls)
    eventually(lambda: not any(small_fleet.accepted(phones)))
