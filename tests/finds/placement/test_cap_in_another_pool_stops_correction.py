"""B14, N23. Gates even out the shares when clients reuse a few ports, as in test_reused_ports_skew_shares.py. That
stops in every pool once any backend of the fleet has a cap. Here the only cap is on a backend of a pool that no service
uses. In the control that backend has no cap."""

import collections
import itertools
import time

from pools_kit import TRIGGER, backend
from balancer_kit import call_and_abort, prepare, wired
PORTS_ON = {"backend:0": 17, "backend:1": 20, "backend:2": 23}
ROUNDS, ROUND_S = 125, 0.125  # That makes 2,500 connections for each backend.


@TRIGGER
def test_a_pool_without_caps_keeps_to_its_shares(tmp_path, trigger):
    with wired(tmp_path / "lab", "--spare-backends", 1) as fleet:
        fleet.lab.hover("backend", "add", backend(3), "--pool", "other", "--max-connections", 1000 if trigger else 0)
        time.sleep(4)
        phones = itertools.chain(*zip(fleet.phones(100), fleet.phones(100, timestamps=False)))
        phones = [prepare(phone, port) for port, phone in enumerate(phones, 3000)]
        hashed = list(zip(phones, call_and_abort(fleet, phones)))
        chosen = [phone for name, count in PORTS_ON.items()
                  for phone in [phone for phone, landed_on in hashed if landed_on == name][:count]]
        assert len(chosen) == sum(PORTS_ON.values())

        landed, began = collections.Counter(), time.monotonic()
        for turn in range(ROUNDS):
            time.sleep(max(0, began + turn * ROUND_S - time.monotonic()))
            landed.update(call_and_abort(fleet, chosen))
        print(dict(landed))
        assert all(2250 <= landed[name] <= 2750 for name in PORTS_ON), f"BROKEN: each was due 2,500: {dict(landed)}"
