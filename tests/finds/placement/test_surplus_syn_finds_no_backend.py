"""Promise 5 must cost no phone its connection. A canary has a tenth of the other backend's weight, and reused ports
leave it under its share, so the large backend passes SYNs on. For one port in ten the table's next choices are all the
large backend again. Those phones must connect there."""

import time

from balancer_kit import call_and_abort, own_fleet, prepare  # noqa: F401

LARGE, CANARY = "backend:0", "backend:1"
PORTS_ON = {LARGE: 120, CANARY: 10}
PASSED_ON = 150


def test_a_syn_that_no_other_backend_takes_is_answered_by_the_one_that_passed_it_on(fleet):
    fleet.activate(0, 1)
    for backend, weight in (LARGE, 100), (CANARY, 10):
        fleet.lab.do("weight", backend, f"weight={weight}")
    time.sleep(3)  # Promise 4.
    phones = [prepare(phone, port) for port, phone in enumerate(fleet.phones(200) + fleet.phones(200), 3000)]
    hashed = {phone: call_and_abort(fleet, [phone])[0] for phone in phones}
    chosen = [phone for name, count in PORTS_ON.items()
              for phone in [one for one in phones if hashed[one] == name][:count]]
    assert len(chosen) == sum(PORTS_ON.values())

    passed_on, deadline = 0, time.monotonic() + 120
    while passed_on < PASSED_ON:
        assert time.monotonic() < deadline, "too few SYNs were passed on"
        try:
            landed = call_and_abort(fleet, chosen)
        except TimeoutError:
            raise AssertionError("BROKEN: a phone could not connect to a fleet with no fault") from None
        passed_on += landed.count(CANARY) - PORTS_ON[CANARY]
