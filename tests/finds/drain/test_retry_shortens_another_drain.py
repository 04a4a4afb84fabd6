"""B8, D2 and D3. A deploy script asks for a drain with the usual ten minutes, cannot reach a controller, and keeps
trying. Meanwhile an operator drains the same backend with 12 s. The script's retry then gets through, with its true
`waited_ms`. It changes nothing, yet the controller counts the operator's 12 s from the script's first try."""

import time

from record_kit import TRIGGER, change, small_fleet, wait_for_all  # noqa: F401

DEADLINE_S = 12


@TRIGGER
def test_a_retry_does_not_move_the_deadline_of_another_request(small_fleet, trigger):  # noqa: F811
    wire = small_fleet
    wire.activate(0)
    phones = [call.connection for call in wire.mixed_calls(5)]
    wire.activate(0, 1)
    first_try = time.monotonic()  # It reaches no controller.
    time.sleep(DEADLINE_S)

    asked = time.monotonic()
    change(wire, op="drain", backends=["10.128.0.1"], deadline_s=DEADLINE_S, request_id="operator")
    if trigger:
        change(wire, op="drain", backends=["10.128.0.1"], request_id="script",
               waited_ms=int((time.monotonic() - first_try) * 1000))
    reset = len(phones) - len(wait_for_all(phones, DEADLINE_S / 2))
    took = time.monotonic() - asked
    assert reset == 0 or took >= DEADLINE_S, f"BROKEN: {reset} phones were reset within {took:.1f} s of {DEADLINE_S}"
