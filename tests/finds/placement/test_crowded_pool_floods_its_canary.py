"""N26, B14. A port is split 99 to 1, and the fleet balances by connections. Every backend has a cap that it is nowhere
near. When many clients arrive, each gate of the large pool is over its bound, and passes their SYNs on. From the
twelfth round they leave the pool, so the canary gets many times its share. In the control there are no caps."""

import time

from pools_kit import TRIGGER, backend, fleet_of, outcomes


@TRIGGER
def test_a_pool_with_room_keeps_its_part_of_a_split(tmp_path, trigger):
    with fleet_of(tmp_path, backends=4) as fleet:
        cap = ["--max-connections", 100_000] * trigger
        fleet.hover("backend", "add", *map(backend, range(3)), *cap)
        fleet.hover("backend", "add", backend(3), "--pool", "canary", *cap)
        fleet.hover("service", "split", "default", "default=99", "canary=1")
        fleet.hover("settings", "--balance", "connections")
        time.sleep(12)
        got = outcomes(fleet.calls(count=3000, rate=500, manner="hold"))
        print(got)
        assert got["backend:3"] < 60, f"BROKEN: a canary with 1% got {got['backend:3']} of 3000 clients: {got}"
