"""N26. A port is split 99 to 1, and every backend has a cap that it is nowhere near. The large pool's servers pause for
0.8 s at a time, so their short accept queues fill. The SYNs that they bounce leave the pool as if it were at its caps,
and the canary gets many times its share. In the control there are no caps."""

import sys
import time

import pools_kit
from conftest import hover_lab
from pools_kit import PORT, TRIGGER, Fleet, backend, outcomes, results


@TRIGGER
def test_a_pool_whose_servers_pause_keeps_its_part_of_a_split(tmp_path, trigger):
    server = f"sysctl -qw net.core.somaxconn=32; exec {sys.executable} -S {pools_kit.__file__} serve {tmp_path} {PORT}"
    hover_lab("up", "--dir", tmp_path / "lab", "--balancers", 3, "--backends", 3, "--serve", server)
    fleet = Fleet(tmp_path / "lab")
    try:
        cap = ["--max-connections", 100_000] * trigger
        fleet.hover("backend", "add", backend(0), backend(1), *cap)
        fleet.hover("backend", "add", backend(2), "--pool", "canary", *cap)
        fleet.hover("service", "split", "default", "default=99", "canary=1")
        time.sleep(10)
        calls = fleet.start_calls(count=2000, rate=250, patience_s=12)
        for _ in range(4):
            time.sleep(0.8)
            with fleet.server_told("stall", 0), fleet.server_told("stall", 1):
                time.sleep(0.8)
        got = outcomes(results(calls))
        print(got)
        assert got["backend:2"] < 50, f"BROKEN: a canary with 1% got {got['backend:2']} of 2000 clients: {got}"
    finally:
        fleet.down()
