"""C5. A backend reboots while another is down, as one nearly always is in a large fleet. Its phones
without stamps must be reset all the same. In the control the other backend is up."""

import time

from record_kit import TRIGGER, small_fleet, wait_for_all  # noqa: F401


@TRIGGER
def test_a_rebooted_backends_phones_are_reset_while_another_is_down(small_fleet, trigger):  # noqa: F811
    small_fleet.activate(0)
    calls = small_fleet.mixed_calls(5)
    assert all(call.works() for call in calls)
    time.sleep(2)  # A gate writes down what it has opened a little later.
    if trigger:
        small_fleet.lab.do("kill", "backend:2")
    with small_fleet.losing_resets():
        small_fleet.restart("backend", 0)
        for call in calls:
            call.say("anyone there?")
    hung = wait_for_all([call.connection for call in calls], 15)
    assert not hung, f"BROKEN: {len(hung)} of {len(calls)} phones were not reset in 15 s"
