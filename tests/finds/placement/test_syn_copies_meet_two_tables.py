"""B6, C1. Copies of one SYN come by two balancers, and the second would place it elsewhere. If two backends answer, a
NAT follows the second answer and the phone the first, as clients/test_two_backends_one_handshake.py shows."""

import collections
import time

import pytest
from scapy.layers.inet import TCP

from balancer_kit import balancer_metric, own_fleet  # noqa: F401
from clients_kit import segments
from conftest import eventually
from known import known_issue

PHONES = 40


class Dialling:
    """Phones that never finish their handshakes, and the first numbers that each has been answered with."""

    def __init__(self, fleet):
        self.phones = [fleet.puppet() for _ in range(PHONES)]
        self.tap = fleet.new_tap("phone")
        self.answers = collections.defaultdict(set)
        self.began = None

    def send(self, via, seconds=0.2):
        """Sends each SYN once, and returns how many phones have ever been answered."""
        self.began = self.began or time.monotonic()
        for phone in self.phones:
            phone.send_syn(via)
        self.span_s = time.monotonic() - self.began
        addresses = {phone.address for phone in self.phones}
        for packet in segments(self.tap, seconds):
            if packet[TCP].flags == "SA" and packet.dst in addresses:
                self.answers[packet.dst].add(packet[TCP].seq)
        return len(self.answers)

    def send_until_answered(self, via):
        eventually(lambda: self.send(via) == PHONES)

    def answered_twice(self, within_s):
        if self.span_s > within_s:
            pytest.skip(f"the machine was too busy to send the copies within {within_s} s")
        return sum(len(numbers) > 1 for numbers in self.answers.values())


def test_a_copy_by_a_balancer_that_lacks_a_change_gets_no_second_answer(fleet):
    fleet.activate(0)
    dialling = Dialling(fleet)
    fleet.lab.do("partition", "balancer:1", "from=control:0-2,balancer:0,balancer:2,backend:1", "for_s=60")
    fleet.lab.do("undrain", "backend:1")
    eventually(lambda: fleet.puppet().connect(via=0) == "backend:1")
    dialling.send_until_answered(via=0)
    dialling.send(via=1, seconds=1)
    twice = dialling.answered_twice(within_s=3)
    assert twice == 0, f"BROKEN: two backends answered {twice} of {PHONES} phones"


def test_a_copy_whose_slot_has_moved_twice_gets_no_second_answer(fleet):
    fleet.activate(0, 1, 2)
    dialling = Dialling(fleet)
    time.sleep(9)  # Until the backends' arrival no longer counts as a recent change.
    dialling.send_until_answered(via=0)
    for backend, weight in (("backend:1", 10), ("backend:2", 100)):
        fleet.lab.do("weight", backend, f"weight={weight}")
        eventually(lambda: all(fleet.puppet().connect(via=1) == backend for _ in range(5)))
    dialling.send(via=1, seconds=1)
    twice = dialling.answered_twice(within_s=7)
    assert twice == 0, f"BROKEN: two backends answered {twice} of {PHONES} phones"


@known_issue("Handshakes")
def test_copies_on_both_sides_of_a_partition_get_one_answer(fleet):
    """Only a wait for every new client ends it: see journal/placing-trials.md."""
    fleet.activate(0, 1)
    dialling = Dialling(fleet)
    fleet.lab.do("partition", "balancer:1", "from=balancer:0,balancer:2,backend:0", "for_s=60")
    fleet.lab.do("partition", "backend:1", "from=balancer:0,balancer:2", "for_s=60")
    eventually(lambda: all(balancer_metric(fleet, index, "silent_backends") == 1 for index in (0, 1)))
    time.sleep(5)  # Until both sides have stopped holding the silent gates' SYNs back.
    dialling.send_until_answered(via=0)
    dialling.send(via=1, seconds=1)
    twice = dialling.answered_twice(within_s=3)
    assert twice == 0, f"BROKEN: two backends answered {twice} of {PHONES} phones"


def test_a_copy_that_only_the_router_has_moved_gets_no_second_answer_while_its_gate_is_cut_off(fleet):
    """No balancer comes or goes, so only its peers can tell one that these are copies: see journal/syn-copies.md."""
    fleet.activate(0, 1)
    dialling = Dialling(fleet)
    time.sleep(9)  # Until the fleet's start no longer counts as a recent change.
    dialling.send_until_answered(via=0)
    fleet.lab.do("partition", "backend:0", "from=balancer:0-2", "for_s=60")
    eventually(lambda: balancer_metric(fleet, 1, "silent_backends") == 1)
    dialling.send(via=1, seconds=1)
    twice = dialling.answered_twice(within_s=4)
    assert twice == 0, f"BROKEN: two backends answered {twice} of {PHONES} phones"


def test_a_copy_of_a_syn_that_a_full_queue_passed_on_gets_no_second_answer_after_a_change(fleet):
    fleet.activate(0)
    [staller], fillers = fleet.calls(1), [fleet.puppet() for _ in range(2)]
    for filler in fillers:
        filler.believe(filler.syn(0))
    fleet.lab.do("weight", "backend:2", "weight=10")
    fleet.activate(0, 1)
    dialling = Dialling(fleet)
    time.sleep(9)  # Until the table has no recent change.
    staller.ask("stall 8")
    for filler in fillers:
        filler.send(0)
    dialling.send_until_answered(via=0)
    fleet.lab.do("undrain", "backend:2")
    time.sleep(1)  # Until that has spread.
    dialling.send(via=1, seconds=1)
    twice = dialling.answered_twice(within_s=3.5)
    assert twice == 0, f"BROKEN: two backends answered {twice} of {PHONES} phones"


def test_a_copy_whose_slot_has_moved_in_a_flood_gets_no_second_answer(fleet):
    fleet.activate(0)
    fleet.lab.do("weight", "backend:1", "weight=10")
    dialling = Dialling(fleet)
    fleet.lab.do("flood", "kind=syn", "flows=360000", "for_s=9")
    time.sleep(4)  # Until the gate claims half of all buckets.
    dialling.send_until_answered(via=0)
    fleet.lab.do("undrain", "backend:1")
    time.sleep(0.7)  # Until the fakes have used up the offers.
    for _ in range(2):
        dialling.send(via=1, seconds=0.7)
    twice = dialling.answered_twice(within_s=6)
    assert twice == 0, f"BROKEN: two backends answered {twice} of {PHONES} phones"


@known_issue("Handshakes")
def test_a_copy_of_a_phone_with_a_round_trip_of_4s_gets_no_second_answer_once_its_gate_is_cut_off(fleet):
    """To wait longer would keep a dead backend's clients out for 7 s: see journal/syn-copies.md."""
    fleet.activate(0, 1)
    dialling = Dialling(fleet)
    dialling.send_until_answered(via=0)
    fleet.lab.do("partition", "backend:0", "from=balancer:0-2", "for_s=60")
    time.sleep(3.5)
    dialling.send(via=0, seconds=1)
    twice = dialling.answered_twice(within_s=7)
    assert twice == 0, f"BROKEN: two backends answered {twice} of {PHONES} phones"


def test_a_copy_gets_no_answer_from_another_pool_once_its_pools_only_gate_is_cut_off(fleet):
    fleet.lab.hover("backend", "add", "10.128.0.1", "--pool", "canary")
    fleet.lab.hover("service", "split", "default", "default=50", "canary=50")
    dialling = Dialling(fleet)
    time.sleep(9)  # Until that is no recent change.
    dialling.send_until_answered(via=0)
    fleet.lab.do("partition", "backend:0", "from=balancer:0-2", "for_s=60")
    eventually(lambda: balancer_metric(fleet, 1, "silent_backends") == 1)
    dialling.send(via=1, seconds=1)
    twice = dialling.answered_twice(within_s=2.7)
    assert twice == 0, f"BROKEN: two backends answered {twice} of {PHONES} phones"
