"""Promise 5. A few ports carry all the reconnects, and more of them hash to one backend than to another. By the hash
alone, one backend would get 15% too few connections and another 15% too many."""

import collections
import itertools
import time

from balancer_kit import call_and_abort, own_fleet, prepare  # noqa: F401

PORTS_ON = {"backend:0": 17, "backend:1": 20, "backend:2": 23}
ROUNDS, ROUND_S = 125, 0.125  # That makes 2,500 connections for each backend.


def test_ports_that_are_used_again_and_again_keep_to_the_shares(fleet):
    fleet.activate(0, 1, 2)
    phones = itertools.chain(*zip(fleet.phones(100), fleet.phones(100, timestamps=False)))
    phones = [prepare(phone, port) for port, phone in enumerate(phones, 3000)]
    hashed = list(zip(phones, call_and_abort(fleet, phones)))
    chosen = [phone for name, count in PORTS_ON.items()
              for phone in [phone for phone, backend in hashed if backend == name][:count]]
    assert len(chosen) == sum(PORTS_ON.values())

    landed, began = collections.Counter(), time.monotonic()
    for turn in range(ROUNDS):
        time.sleep(max(0, began + turn * ROUND_S - time.monotonic()))
        landed.update(call_and_abort(fleet, chosen))
    due = landed.total() / len(PORTS_ON)
    print(dict(landed))
    assert all(abs(landed[name] - due) <= due / 10 for name in PORTS_ON), f"BROKEN: each was due {due}: {landed}"
