"""A11, commands.md: `add --wait` returns when "each backend has served for 3 s", and otherwise gives the reason.
Trigger: an active backend is moved to the pool of `media`, and nothing listens on media's port there.
The move keeps the time since which it was well in its old pool, so the command returns at once with 0.
In the control the backend is drained first, which clears that time.
"""

import time

from conftest import eventually
from commands_kit import CASES, CHAT_PORT, Services


@CASES
def test_add_wait_fails_for_a_backend_that_does_not_serve_its_new_pool(lab, tmp_path, trigger):
    fleet = Services(lab, tmp_path, backends=5)
    fleet.add_media(fleet.addresses[1])
    movers = fleet.addresses[2:]
    for index in (2, 3, 4):
        fleet.restart_server(f"backend:{index}", ports=[CHAT_PORT])
    time.sleep(1)
    eventually(lambda: all(one["serving"] for one in fleet.backends()))
    if not trigger:
        fleet.must("backend", "drain", *movers, "--wait")

    passed = {}
    for address in movers:
        began = time.monotonic()
        if fleet.cli("backend", "add", address, "--pool", "media", "--wait", "--timeout-s", "5").returncode == 0:
            passed[address] = round(time.monotonic() - began, 2)
    eventually(lambda: all(fleet.backend(address)["health"] == "not-listening" for address in movers))
    assert not passed, f"BROKEN: `add --wait` exited 0 for backends that serve nothing, after these seconds: {passed}"
