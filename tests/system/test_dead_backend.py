"""A dead backend's phones are reset by its heirs, whether they speak or not, and only once its boot is over."""

import select
import time

import pytest

from conftest import eventually
from wire import wired_lab

FIRST = "10.128.0.1"


@pytest.fixture
def fleet(tmp_path):
    with wired_lab(tmp_path / "lab") as wire:
        yield wire


def calls_on(fleet, index):
    """Of every kind. Returns once that backend's heirs have been sent them."""
    fleet.activate(index)
    calls = fleet.mixed_calls(3)
    eventually(lambda: fleet.gate_metric(index, "heirs") == 2
               and fleet.gate_metric(index, "will_amendments_total") >= 2 * len(calls))
    return calls


def told(calls):
    return len(select.select([call.connection for call in calls], [], [], 0)[0])


def assert_all_are_reset(calls):
    eventually(lambda: told(calls) == len(calls), 30)
    assert all(call.is_reset() for call in calls)


def held_by_first(fleet):
    return len(fleet.lab.sh("backend:0", "ss -Htn state established sport = $HOVER_PORT").splitlines())


def members(fleet):
    return [backend["address"] for backend in fleet.lab.hover("backend", "list")["backends"]]


def test_a_forced_removal_tells_silent_phones_though_one_heir_is_dead_too(fleet):
    calls, others = calls_on(fleet, 0), calls_on(fleet, 1)
    assert all(call.works() for call in calls)  # So the copied numbers are out of date.
    fleet.lab.do("kill", "backend:0")
    fleet.lab.do("kill", "backend:2")
    fleet.lab.hover("backend", "remove", "--force", FIRST)
    assert_all_are_reset(calls)
    assert all(call.works() for call in others)


def test_a_phone_that_missed_its_reset_is_told_when_it_speaks(fleet):
    calls = calls_on(fleet, 0)
    fleet.activate(0, 1)
    with fleet.losing(received="meta l4proto tcp"):
        fleet.lab.do("kill", "backend:0")
        fleet.lab.hover("backend", "remove", "--force", FIRST)
        eventually(lambda: sum(fleet.gate_metric(heir, "inherited_resets_total") for heir in (1, 2)) >= 4 * len(calls))
    for call in calls:
        if not told([call]):
            call.say("anyone there?")
    assert_all_are_reset(calls)


def test_a_reboot_with_an_empty_disk_tells_silent_phones(fleet):
    calls = calls_on(fleet, 0)
    fleet.restart("backend", 0, disk="empty")
    assert_all_are_reset(calls)


def test_a_crashed_backend_is_evicted_but_not_one_whose_programs_still_run(fleet):
    fleet.lab.hover("settings", "--evict-silent-after-s", "5")
    calls = calls_on(fleet, 0)
    fleet.activate(0, 1)
    with fleet.down("gate", 0):
        time.sleep(8)
        assert FIRST in members(fleet)
        assert told(calls) == 0 and all(call.works() for call in calls)
    eventually(lambda: fleet.gate_metric(0, "heirs") == 2)
    fleet.lab.do("kill", "backend:0")
    assert_all_are_reset(calls)
    assert FIRST not in members(fleet)


def test_a_gate_that_returns_to_find_itself_evicted_closes_what_it_held(fleet):
    fleet.lab.hover("settings", "--evict-silent-after-s", "5")
    calls = calls_on(fleet, 0)
    fleet.activate(0, 1)
    rules = f"type filter hook prerouting priority 0; ip saddr {FIRST} drop; ip daddr {FIRST} drop"
    fleet.lab.exec("router:0", "nft", f"table ip away {{ chain on {{ {rules}; }}; }}")
    assert_all_are_reset(calls)
    assert held_by_first(fleet) >= len(calls)  # activate() opens a few more.
    fleet.lab.exec("router:0", "nft", "delete table ip away")
    eventually(lambda: held_by_first(fleet) == 0)


def test_another_machine_at_the_address_is_no_reboot(fleet):
    calls = calls_on(fleet, 0)
    heirs = "{ 10.128.0.2, 10.128.0.3 }"
    rule = f"type filter hook prerouting priority 0; ip saddr {FIRST} ip daddr {heirs} drop"
    fleet.lab.exec("router:0", "nft", f"table ip away {{ chain on {{ {rule}; }}; }}")
    fleet.restart("backend", 0)
    own = fleet.lab.sh("backend:0", "ip -br link show eth0").split()[2]
    fleet.lab.do("kill", "gate:0")
    fleet.lab.sh("backend:0", "ip link set eth0 address 02:00:00:00:00:77")
    fleet.lab.do("start", "gate:0")
    eventually(lambda: fleet.gate_metric(0, "heirs") is not None)
    # The lab's fabric knows only the usual address, and a change of address empties the table of neighbours.
    fleet.lab.sh("backend:0", f"ip link set eth0 address {own}; ip neighbour replace "
                 "$(ip route show default | cut -d' ' -f3) lladdr 02:00:00:00:00:01 dev eth0 nud permanent")
    fleet.lab.exec("router:0", "nft", "delete table ip away")
    fleet.activate(0)
    time.sleep(6)
    assert told(calls) == 0
    fleet.restart("gate", 0)  # It now finds itself on the old machine.
    assert_all_are_reset(calls)


def test_a_backend_that_is_heard_only_by_a_detour_is_not_evicted(run_scenario):
    report = run_scenario("""
        duration_s = 17
        fleet = {balancers = 3, backends = 3, settings = "--evict-silent-after-s 5"}
        traffic = {connections = 300, packets_per_s = 300}
        [[event]]
        at_s = 2
        do = "partition"
        target = "backend:0"
        from = ["control:all", "balancer:0-1", "backend:1-2"]
        for_s = 13
        [[event]]
        at_s = 2
        do = "partition"
        target = "balancer:2"
        from = ["control:all"]
        for_s = 13""")
    assert report["broken"] == 0, report["output"]
